# A backup stored transfers whose lost legs cancelled out

**Who found it.** A developer, while mending [torn transfers](two-histories-in-one-series.md). The second form was found while mending the first.

**How it showed.** A group was put back, and lost a debit and a credit of the same amount that `backup` had yet to read. Until the next audit, a restore had both transfers whole.
A single `backup` compared only its last segment with an audit. It then began a new series, but the earlier segments stayed restorable for good.

**The cause.** The writer checked what it had yet to store only by the totals of money.

**The fix** is `backup/src/backlog.rs`. Before it stores anything from a new connection or a restarted node, the writer adds up its backlog from the feed, and compares that with the audit's fingerprint. The check of totals is gone.
Comparing the journal with the postings was the other option. That visits every wallet, and can need a request to the archive for each posting.

**The cost,** reasoned and not measured. A backlog is read twice, and none of it is stored until the first reading has ended. So a nightly `backup` reads twice as much of the feed, and `--follow` about two seconds more after a node's restart. The first copy of a series is read once.

**The tests** are `a_transfer_that_is_torn_before_the_writer_has_read_it…` and `a_single_backup_stores_no_part_of_a_backlog…`.
