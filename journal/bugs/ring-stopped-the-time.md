# A ring of nodes had no time

**Found by** an outside check of 0.5.0.

**How it showed.** Six hosts reached each other only in a ring, for which a wait of 1 s is promised. After 10 s all payments stopped, until the ring ended.

**The cause.** Frames take detours, but time datagrams went only straight over UDP. Each node and master heard three masters of six, and needed four.

**The fix.** A question to a master that has left two unanswered also goes by the nodes' links, and its answer comes back that way. The datagram is the same, and as signed. A longer way only widens the interval, so no rule of the clock changed, and there is no model.
Masters do that for any silent peer. A node's clock does it only while it lacks a strong quorum, so 600 nodes do not all seek one dead master. `timekeeper/src/detour.rs` has it.

| option | why not |
|---|---|
| Masters relay over UDP | It needs a second router, and nodes without a master have no port. |
| A message of the engine | It would wait for a lane's turn, which widens the interval under load. |
| Always by the links | TCP and the pace of writes widen every healthy interval. |

**The cost.** Frames have a new pseudo-lane. Each master sends a dead one's node ten frames a second. A separate master has no links, and is still reached only over UDP.

**The test.** `six_nodes_in_a_ring_keep_the_time` in `cli/tests/cluster/master_quorums.rs`.
