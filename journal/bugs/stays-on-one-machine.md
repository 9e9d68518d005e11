# Groups kept a majority on one machine

**How it showed.** One machine of three was drained, so every group had two replicas on one of the others. A new machine was then added, and some groups stayed as they were. The loss of one machine stopped them.

**The cause.** Placement minded machines when it filled an empty place. Afterwards it moved replicas only to even out the load, or to mend regions.

**The fix.** In each epoch, a follower that shares a machine moves to a node of its region where it shares less, if there is one. The load is evened out after that.

**The cost.** Such a change copies more. Placement is computed from the file's whole history, so its answers change for a cluster whose replicas have shared a machine. That is a change of format.

**The test** is `a_new_machine_takes_a_replica_of_every_group_that_has_two_on_one` in `crates/cluster/tests/machines.rs`.
