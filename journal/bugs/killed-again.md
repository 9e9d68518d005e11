# A kill soon after a pause cost more than promised

**How it showed.** A node was paused for a second, and killed 2 to 4.5 s after it had gone on. Transfers waited for up to 770 ms, where 250 are promised. None was lost.

**The cause.** Its groups were being handed back to it just then.
- A leader that handed a group to the dead node waited 500 ms before it served again.
- If the node died as a candidate, those who had voted for it waited 400 ms, since they watched only a known leader's silence.
- A leader whose link has stalled got 110 ms more patience, for the sake of networks that lose packets. The pause counted as such a stall. So did a pause of the follower.

**The fix.** An heir is missed as soon as a leader would be, both by the leader that chose it and by those who voted for it (`replica/elections.rs`, `handover.rs`).
A lane that has stood still says so, in the figure for its turns that every frame already had. A stall that a pause of either end explains earns no patience (`is_unsteady` in `lane/health.rs`).

**What it costs.** A handover to a node that is over 110 ms late is called off, and tried again 2 s later. A leader that is paused again and again loses its groups each time as soon as at the first.

**A kill after lost packets** still cost up to 350 ms, since a link that had stalled for any other reason earned the 110 ms for five seconds. With no patience at all, a network that loses packets everywhere unseats one leader after another.
Now such a link is only let off its promise of a frame every 20 ms (`Links::receive`). It may be silent for 210 ms, as every quiet link may, and that is just longer than TCP takes to send a packet again.
The longest wait in 288 simulated runs was then 243 ms, with the loss at the leader, at a follower or at all nodes.

That leaves 210 ms of silence where there were 240, or 320 on a quiet link. With 5% lost everywhere for 8 s, four busy nodes lost 14 leads by election in ten runs, against 10 before. With 20% lost for 30 s, six nearly idle nodes lost 17 in three runs, against 2, and no transfer failed.
On a quiet link real TCP can stretch the gap between two heartbeats to 300 ms. If that happens to most of a leader's followers at once, they now elect another each time and not only the first. It was not measured on real links.

We also tried to deny all patience to a node that alone loses packets. It then lost its leads before it had found itself sick, and got them back: 11 runs of 80 were still slow after five seconds, against none.

**The tests** are `a_node_that_is_killed_soon_after_a_pause_costs_a_quarter_of_a_second` and the five after it, in `crates/sim/tests/long_waits.rs`. They try the kill at eleven moments after the pause, after two pauses, after a pause of each other node, at thirty moments of a handover, and after lost packets.
