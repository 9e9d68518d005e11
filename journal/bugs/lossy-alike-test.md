# A test demanded that lost packets never cause an election

**How it showed.** `no_lead_moves_when_all_are_slow_alike` in `crates/sim/tests/sick_node.rs` lets every node lose 5% of its packets, and wanted no handover at all. It began to fail after unrelated changes
of the frames. It failed with five seeds of twelve, so it had passed by luck.

**The cause.** No node called itself sick in any of those runs. In the first half second of the fault, a leader's links to both its followers stalled together for TCP's 200 ms, and the followers elected another.
The handovers only gave those groups back. Once a link has stalled, its follower is more patient. But the first stall looks exactly like a paused leader, which has to be replaced within 250 ms.

**The fix** is in the test, since no rule can meet both demands. For late frames and starved cores it is unchanged. For lost packets, `nor_is_one_given_up_when_all_lose_packets_alike` runs four seeds in place of one.
It demands that no node falls sick, that nothing is missed, and that there are no more handovers than leads that an election took. Those must not outnumber the groups.
