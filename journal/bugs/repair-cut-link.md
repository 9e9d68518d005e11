# No repair crossed a cut link

**How it showed.** The link between two nodes was cut, and frames went round it. A damaged replica on one of them asked its leader, on the other, for a copy ten times a second, for as long as the cut lasted.

**The cause.** A copy has a connection of its own, which takes no detour, and it always began at the leader.

**The fix.** Once nothing has come for 2 s, the replica asks the other voters whether they have a checkpoint to give. One that has rejoined, and whose digest [a majority has borne out](copy-from-a-wrong-follower.md), saves one if it must and says so. The replica tries that one in turn with the leader.
The old rule decides whether a follower's checkpoint is installed: it must end in the present term.

**The cost** is two new messages between replicas, `SeekCopy` and `HasCopy`. A leader that is merely busy with other copies may lose this one to a follower.

**The test** is `a_replica_is_repaired_while_its_link_to_the_leader_is_cut` in `crates/sim/tests/membership/filling.rs`.
