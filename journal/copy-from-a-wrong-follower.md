# A copy of a wrong follower outvoted a right leader

**How it showed.** A follower restarted with another history, although every checksum held. The third replica lost its disk, and its link to the leader was cut, so it [copied the follower](repair-cut-link.md).
The two then outvoted the leader, whose right book was replaced by the wrong one.

**The cause.** A follower offered its checkpoint unless it was in dispute. A dispute begins some seconds after the digests first differ, and the copy came sooner.

**The fix.** A follower offers its checkpoint only if a majority had its digest at the last finding, and that digest covers all that it replayed at its start.

**The cost.** A repair across a cut link waits for the follower's first comparison, which takes some seconds after its start.

**What is left.** A book that goes wrong after that finding can still be copied before the next, as a leader's can. See [digests](digests.md).

**The test** is `a_follower_gives_no_copy_that_a_majority_has_not_borne_out` in `crates/sim/tests/digests.rs`.
