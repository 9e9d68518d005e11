# A good proof that was thrown away

**How it showed.** One node was down, and the process of another restarted while the time masters were silent for 2 s. Their groups then waited for an operator, although no byte was lost.

**The cause.** A start gave its clock one second. With no time by which to judge its [mark](restart-proofs.md), it wrote a new era over it.

**The fix.** The start keeps the mark as it is, and the first reading that has a time judges it, [as any later one does](snapshot-then-restart.md). Until then the replicas recover, and do not use the proof.
One that can rejoin without it, because a leader vouches for it or every voter answers, does so in a new incarnation. The log no longer says just that the disk is proved: it says that this helps only the replicas that had caught up.

**What it costs.** Nothing.

**A step of the sources still spoils a proof,** and is meant to. In one run the sources step back by 200 ms while the process is down. In the other they step back by 5.2 s, and the machine is put back by 5 s.
The node reads the same in both, so it waits. `meridian release` ends the wait, and `known_bug_a_step_of_the_sources_spoils_a_good_proof` shows it.
A step stops running nodes too, if a voter is down or a region is lost: see `known_bug_a_step_of_the_sources_stops_a_group_that_has_a_voter_down`.

It would not be safe to go on when two voters have seen the same step. One may have been restored while the other's machine was frozen for as long, as can happen on one host. They then read what they would
after a step forward, and durability must not rest on clocks. `a_freeze_of_its_peer_for_as_long_does_not_pass_a_restore_off_as_a_step` plays that.
A fix needs the masters to say by how much their time has stepped against their own counters. A node whose break is just that much, by more masters than can lie, could keep its era.

**Tests.** `a_proof_is_kept_until_the_node_can_tell_the_time` and `a_step_beside_a_lost_disk_waits_for_a_release` are in `sim/tests/membership/snapshots.rs`. `cluster/marks.rs` pauses real masters.
