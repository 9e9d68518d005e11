# A group waited for a node that had been retired properly

**How it showed.** A node was replaced, the cluster became whole, and the node was stopped for good. Later a stand-in voted on a node that the group had once left. After a power cut during another move, the group waited for the retired node, and `release` did not end that.

**The cause.** The search went back to when the file had last given up one of the voters' nodes. For the stand-in's node that was long ago, before the retired node's time.

**The fix.** The search goes back only to [the epoch in the log](wanted-again.md). A spare can be drained without any change of members, so the leader logs the epoch in an entry of its own, and `status --wait whole` waits until every voter has saved that.

**What it costs.** `whole` takes one commit longer after a change of the file.

`status` may still name a replaced node among those that a held group waits for, and says why: it may have a copy, so a write-off must name it. `release` goes by the same list.

**The tests** are `a_power_cut_during_a_move_does_not_wait_for_a_node_that_was_retired_before` and `a_spare_that_was_drained_is_not_waited_for` in `crates/sim/tests/membership/searches.rs`.
