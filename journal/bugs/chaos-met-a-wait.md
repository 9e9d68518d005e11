# A long run of `chaos` ended at a wait for an operator

**How it showed.** `meridian chaos --seconds 1800 --seed 222930` failed in a round in which one node lost its disk and another's counter jumped by 4 s. After 120 s their groups still had no leader.

**The cause.** A jump or a freeze [cannot be told from a restore](proof-thrown-away.md#what-is-left), so beside a lost disk the node waits for `meridian release`. To serve instead [lost confirmed transfers](snapshot-then-restart.md).
The run still demanded that this pair of faults end unaided, as it did before that fix.

**What was changed.** The wait is not mended, and stays among the known issues. The run draws the same faults as before. In a round with that pair, it releases the replicas that are still held after 15 s, only on the node whose counter was wrong, and only in groups that had the lost disk.
It counts them in its report, and goes on checking every answer. Any other wait still fails it.

**The test** is that run. The wait itself is `known_bug_a_freeze_beside_a_lost_disk_stops_the_group`.
