# Clients went to and fro between two nodes that were cut off

**How it showed.** Two nodes of five, or the two nodes of one region, were cut off from the rest, which served. The caller could reach every node.
Transfers, reads and lookups of the Rust and Python clients failed at their deadline, for as long as the cut lasted.

**The cause.** A retry avoided only the node of the last try, and a node that is alive but gets nowhere is not shunned. So a request alternated between the first two nodes of its line.
A Rust lookup also waited for 5 s at each, which used up its deadline.

**The fix.** A request avoids every node at which it has failed, until the others have had their turn (`Tried` in `crates/client/src/retry.rs`, and `Cluster.pick` in Python).
The Python client does not know a group's replicas, so it also leaves a region that has failed twice. A Rust lookup or `Now` gets a second at a live node, and twice as long after each failure.

An opening may rightly take seconds, so it cannot be given up that soon. It waited 5 s at each of the two nodes, which was its whole deadline.
Now each try of an opening begins with a lookup in the group of its first wallet. That is short, and is answered only if the group commits. The opening goes only to a node that has answered it.

**What it costs.** During a long election a request may visit nodes that hold no replica of its group, which costs a connection and a hop.
Each call of an opening takes one more round of replication. If a commit takes over a second, the first lookups time out, and use up some of the deadline.

**What is left.** A long answer is slow beside such nodes, but does not fail. Each node sends signs of life until it gives up, and those extend the deadline.

**The tests** are `a_transfer_gets_past_two_nodes_that_are_cut_off_together`, `a_lookup_gets_past_…` and `an_opening_gets_past_…` in `crates/client`,
and `test_a_request_leaves_nodes_that_are_cut_off_together` and `test_an_opening_is_not_sent_to_nodes_that_are_cut_off_together` in `clients/python`.
