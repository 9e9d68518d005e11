# A pause beside a clean shutdown stopped payments

**Who found it.** An independent test of the rolling restart, on real processes.

**How it showed.** A gets SIGTERM, and B pauses for 2.5 s. B is dropped, and A ends. B and C are up, and serve nothing until A is back. A kill would have done no harm.

**The cause.** A stopping node has a voter dropped after 2 s, so that it can reboot beside a dead one. It left at once, and the group cannot take B back without it.

**The fix, which is partial.** After such a drop, A stays until 4.5 s after the signal. The leader polls B meanwhile, and B asks for its new id at the first heartbeat, where it used to wait 2 s.
The test is `a_node_that_is_shut_down_stays_to_take_back_a_voter_that_had_only_paused`. **The cost** is that a shutdown within 20 s of another node's death takes about 5.3 s.

**What is left.** A must end within 6 s, and until then a longer pause looks like a death. With the drop, a paused B cannot go on with C. Without it, a rebooted A cannot go on beside a dead B, and needs an operator.
We kept the wait that ends by itself. To end both, a dropped voter must be able to take the place of a second one, which is a change of the protocol. `known_bug_a_pause_that_outlasts_another_nodes_shutdown…` shows it.
