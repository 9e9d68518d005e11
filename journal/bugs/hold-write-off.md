# A write-off that passed over a better copy

**How it showed.** One voter of three was lost for good, the second came back on an old disk, and the third had missed a transfer. A learner had it, and was answering. After a write-off the two voters elected a leader without it.

**The cause.** A write-off that only ended a recovery set the replica's bar by the voters' logs alone. And the learner could take over only if half of the voters were lost.

**The fix.** The bar is now the best log that answered, whoever has it. If that replica has no vote, and the voters that have rejoined are no majority, it shows that it waits for the lost, and the command gives it the word too.
It then counts itself as one more voter, as its promotion would have, stands, and logs that promotion. It leaves nobody out, so it needs a true majority.

**Nodes that nobody asked.** A cluster file that had parted may have put a copy on any node, and a silent node was taken to have none. The command now refuses until every node of the newest file, retired or not, has answered or been named.
It also refuses if a node that answers has a newer file than it found. It compares a copy on an unlisted node by the end of its log, and no longer by what it has applied, so a replica's status has a new field, `last_term`.

**What it costs.** A write-off waits for nodes that have nothing to do with it. In a large cluster the operator must name each that is down, and each that was scrapped long ago.

**Tests.** `models/rejoin.pml` finds the old rule with `ONLY_VOTERS_SET_THE_BAR`. The story is `a_write_off_that_leaves_most_voters_does_not_pass_over_a_learner` in `sim/tests/membership/written_off.rs`.
The command's refusal and the way out are in `cluster/written_off.rs`.
