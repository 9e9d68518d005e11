# A client stayed on a node behind its balancer that had stopped serving

**Who found it.** The authors, by reading.

**How it showed.** A balancer was the only way in, and the node at the end of the client's connection was cut off or revoked. That node still answered probes, so the connection was kept, and every request was refused although other nodes served.

**The cause.** The clients take an address for one node, and shun it. With no other to turn to, they came back to the same connection.

**The fix.** A refusal that blames the node also replaces the connection, if its address is no member's. Four clients keep one that is under half a second old, since the failure may be of the one before.

**The cost.** While no node serves, such a client connects about twice a second.

**What is left.** Two nodes that are cut off together witness for each other, and refuse as unavailable. That blames no node, so it takes the balancer's health check.

**The test** is `test_a_client_leaves_a_node_behind_its_balancer…`, in the conformance suite.
