# A copy of a wrong follower outvoted a right leader

**How it showed.** A follower restarted with another history, although every checksum held. The third replica lost its disk, and its link to the leader was cut, so it [copied the follower](repair-cut-link.md).
The two then outvoted the leader, whose right book was replaced by the wrong one.

**The cause.** A follower offered its checkpoint unless it was in dispute. A dispute begins some seconds after the digests first differ, and the copy came sooner.

**The fix.** A follower offers its checkpoint only if a majority had its digest at the last finding, and that digest covers all that it replayed at its start.

**The cost.** A repair across a cut link waits for the follower's first comparison, which takes some seconds after its start.

**What is left.** A book that goes wrong after that finding can still be copied before the next, and a leader's even before its first. See [digests](../digests.md).
`known_bug_a_copy_of_a_wrong_leader_outvotes_the_right_replica` shows the second: a leader restarts with another history, an emptied replica copies it, and the right one is replaced.

Two mends were tried, and each ends that story.
- A leader gives no copy until a majority has its digest. But beside a dead voter, the only one that could bear it out may need the copy first, so by argument the group would stop for good.
- It waits so for at most 10 s after its start. That holds up refills after any restart, and `a_tail_in_a_checkpoint_needs_no_operator_after_a_power_cut` failed. A right replica that is silent for those 10 s would still be outvoted.

**The test** is `a_follower_gives_no_copy_that_a_majority_has_not_borne_out` in `crates/sim/tests/digests.rs`.
