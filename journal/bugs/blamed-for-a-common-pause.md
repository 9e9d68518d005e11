# One node was blamed when their host paused them all

**How it showed.** `a_healthy_hour_on_a_noisy_host_has_no_election` in `crates/sim/tests/failover.rs` failed after unrelated changes of the frames. Once in that hour, a healthy node called itself sick and handed a group over. No answer was wrong.

**The cause.** A lane is sick if its links have stalled twice in five seconds and its peers' have not. When a host stops all its nodes, a stall shows only on the links that had a frame on its way.
If those were the same node's both times, it looked like the one at fault.

**The fix.** A lane that has stood still for over 150 ms tells its peers that it was late, whether or not a round trip showed it (`Health::begin_turn` in `crates/engine/src/lane/health.rs`). Stalls that peers share count against nobody.

**What it costs.** A lane that is really sick is judged up to a second later if most of its peers have just been paused.

**The test** is `no_node_is_blamed_when_their_host_stops_them_all_again_and_again`, in the same file as the first.
