# A missing or pruned series was replaced by another history

**Found by** independent tests of the backup.

**How it showed.** After old disks or a write-off, a restore to a time in the old series silently lacked a confirmed transfer. It took one missing segment of that series, or `backup prune`.

**The cause.** `Catalog::covering` took any series that had all its objects, and `backup status` checked only the newest.

**The fix.** A new series first notes how far the earlier ones reach, and answers for no time up to there. Pruning hands over only the instants at which both series have the same records and declines.
A pruned series leaves a tombstone. `status` checks every series.

**The cost.** Such a restore is refused unless `--series` names the other history. Each segment takes one more request, for the tombstone.

**The tests** are `an_old_series_that_lacks_any_segment_or_all_is_not_replaced_by_the_next` and `pruning_series_after_series_never_changes_what_an_instant_gives`. The backup's seeds now restore every instant twice.
