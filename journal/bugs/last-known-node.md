# A client with an old cluster file depends on the last node that it knows

This is mended: see the end.

**How it showed.** In seed 15421322 two of the first three nodes were replaced, and the third was then crowded by 80 busy loops. A transfer had no outcome for 30 s, although the two new nodes led every group and answered those who asked them. No answer was wrong.

**The cause.** A client reads the cluster file once, and `Routes::learn` ignores nodes that the file lacks. So the seed's clients could reach only the crowded node, which took seconds to read a request and then refused it, as expired or for its clock.
[The API](../../docs/api.md) asks for a restart only before the last known node is retired. But from the retirement of the last but one, a single sick node stops that client, against [the promise](../../docs/promises.md#one-sick-node-or-link).

**The fix.** `Routes` gives the list of nodes to a caller whose epoch is older. The dialer, the routes and the links grow with it.
- *Fetching the cluster file instead* would give the new placement too, but every client would need a TOML parser and the placement's replay. Rust does that once, when it starts from addresses.
- *Files that have parted* need no rule. A client only appends nodes and marks them retired, so a number never changes its meaning, and an operator's call reaches the node that was meant.
- *Asking only while busy* was the first try, and the test still failed on all four seeds: one quick transfer ended before any routes were asked for. So the first connection asks at once, and an idle client asks every 5 s.

**The tests** are `a_client_is_served_after_every_node_of_its_cluster_file_is_gone` in `crates/sim/tests/real_clients.rs`, and `a_client_that_was_given_one_address_outlives_every_node_that_it_first_knew` on real processes. Only the second covers the idle client's asking.
