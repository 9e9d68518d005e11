# A starved leader kept its groups, and busy nodes gave theirs up

**Who found it.** The runs of ten minutes on 18 machines, and a tester on six real nodes.

**How it showed.** A node with a third of its CPU called itself sick but kept its groups, and over a million requests were missed. One that was stopped for 50 ms in each 100 was never sick.
Healthy nodes were, after an audit or a failover.

**The cause.** The rules judged a peer's room by its load, which reads about 100% at any steady rate. The wait for a core left out stops of the process, and included the waits that the node's own threads cause.

**The fix.** A node measures what others take from it, and only that counts. [The decision](../starved-nodes.md) has the rule and its numbers.

**What it costs.** A thread wakes 137 times a second for 2 s after a lane has been 5 ms late. A node whose own long turns cause elections is no longer kept from leading.
Across regions, a leader that dies within 2 s of its election is missed up to 300 ms later.

**The tests** are in `crates/sim/tests/nodes/sick_node/starving.rs`.
