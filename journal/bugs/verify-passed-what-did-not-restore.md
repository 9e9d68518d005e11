# `verify` passed a backup that could not be restored

**Found by** independent tests of the backup and of the feed.

**How it showed.** One group went back to old disks and lost only a freeze, or the feed skipped some holds. `backup` and `verify` succeeded, and `restore --dir` failed.
A restore on real hosts, or to a time before the first audit, checked nothing and gave a wrong ledger.

**The cause.** The writer compared only posted money, and the last event of all groups. Only whole books could give the rest of the fingerprint.

**The fix.** The reader works out held money and terms itself, in `unposted.rs`. `verify`, `restore` and the writer all compare that with a stored audit, and each restored book is compared with its group's part.
The writer also looks for each group's last event and last leg without money, on each connection and after each stall of the feed.

**The cost,** reasoned and not measured. A single `backup` reads the whole series afterwards. `--follow` does so once in the background, and then lists the backup and reads its new segments every minute.
Both keep every open hold and overdraft limit in memory. A connection takes up to two more calls for each group.

**The tests** are `one_group_that_is_put_back_and_loses_no_money_begins_a_new_series` and those after it in `backup/tests/faults/exact.rs`.
