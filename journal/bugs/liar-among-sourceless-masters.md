# A two-faced liar parted three masters that had no sources

**Found by** an outside check of 0.5.0.

**How it showed.** Three separate masters followed nothing, and four nodes were split in two. The liar told each half the time of that half's honest master. The halves drifted apart, and transfers were misordered.

**The cause.** Two quorums of 2f+1 masters may share only liars. A common source then keeps order, and here there was none.

**No rule among three masters can mend it.** Call the honest ones A and C. To A the run looks like one in which C is dead, and to C like one in which A is dead. Each must then serve for good, by a counter that drifts.
It needs no partition either. If A and C hear each other drift apart, each sees one peer that agrees and one that may be the liar.

| option | why not |
|---|---|
| Need all three, or widen the cover while one is silent. | One dead master stops all payments within a minute. |
| Serve only while a majority of the machines answers. | It stops the split halves, but not nodes that hear each other and go by different masters. |
| Do not let such masters stand in for a third clock. | It covers only transfers, on up to five machines. |
| **More masters.** | Chosen. One without a source needs no hardware, so any node can run it. |

**The fix.** In a new cluster whose separate masters have no sources, nodes run as many more as make 3f+1. Any two quorums then share an honest master.

**The cost.** Such a region survives one fault among four machines, where it was one among three. When a node's master moves, the separate masters need the new file, and the command says so.

**What is left.** A region with no sources and fewer than 3f+1 machines, such as five with `liars = 2`, and clusters that were made before.

**The tests.** `cluster/tests/sourceless_masters.rs`. `known_bug_a_two_faced_liar_parts_masters_that_have_no_sources` shows what is left.
