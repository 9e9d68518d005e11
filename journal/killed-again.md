# A kill soon after a pause cost more than promised

**How it showed.** A node was paused for a second, and killed 2 to 4.5 s after it had gone on. Transfers waited for up to 770 ms, where 250 are promised. None was lost.

**The cause.** Its groups were being handed back to it just then.
- A leader that handed a group to the dead node waited 500 ms before it served again.
- If the node died as a candidate, those who had voted for it waited 400 ms, since they watched only a known leader's silence.
- A leader whose link has stalled gets 110 ms more patience, for the sake of networks that lose packets. The pause counted as such a stall. So did a pause of the follower.

**The fix.** An heir is missed as soon as a leader would be, both by the leader that chose it and by those who voted for it (`replica/elections.rs`, `handover.rs`).
A lane that has stood still says so, in the figure for its turns that every frame already had. A stall that a pause of either end explains earns no patience (`is_unsteady` in `lane/health.rs`).

**What it costs.** A handover to a node that is over 110 ms late is called off, and tried again 2 s later. A leader that is paused again and again loses its groups each time as soon as at the first.

**What is left.** A link that has stalled for any other reason still earns the 110 ms for five seconds, and a kill in that time can cost that much too long.
Without that patience a network that loses packets everywhere unseats one leader after another. `known_bug_a_node_that_is_killed_soon_after_it_lost_packets_costs_a_quarter_of_a_second` shows it.
At 500 transfers a second that comes to just about the limit, and at 100 to as much as 350 ms.

**The tests** are the first four in `crates/sim/tests/long_waits.rs`. They try the kill at eleven moments after the pause, after two pauses, after a pause of each other node, and at thirty moments of a handover.
