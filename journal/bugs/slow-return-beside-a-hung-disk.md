# A group stayed down after its majority was back

**How it showed.** In the simulator one node's disk hung, and a second node was killed or cut off for 20 s. When that one was back, its groups had no leader for 13 s more.

**The cause.** It came with [the timers that stretch for slow disks](slow-disks-stop.md). The leader's only majority had the hung disk, so it waited for 16 s and stepped down.
It then set its election timer by the same disk, to 16 s more. Its log was the longest, so nobody else could win.

**The fix.** A leader that steps down by itself awaits no other candidate, so it stands again after the usual timeout (`await_leader` in `crates/engine/src/replica/elections.rs`). That costs only pre-votes.

**The test** is `a_group_serves_soon_after_the_node_beside_a_hung_disk_is_back` in `crates/sim/tests/slow_disks.rs`.
