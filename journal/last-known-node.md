# A client with an old cluster file depends on the last node that it knows

This is not mended.

**How it showed.** In seed 15421322 two of the first three nodes were replaced, and the third was then crowded by 80 busy loops. A transfer had no outcome for 30 s, although the two new nodes led every group and answered those who asked them. No answer was wrong.

**The cause.** A client reads the cluster file once, and `Routes::learn` ignores nodes that the file lacks. So the seed's clients could reach only the crowded node, which took seconds to read a request and then refused it, as expired or for its clock.
[The API](../docs/api.md) asks for a restart only before the last known node is retired. But from the retirement of the last but one, a single sick node stops that client, against [the promise](../docs/promises.md#one-sick-node-or-link).

**The fix to try.** Let a client learn the addresses of new nodes, from `Routes` or by reading its file again. It must do so while a node that it knows is still well.
That is no small change. The dialer, the routes, the pipeline's links and the single calls all fix their list of nodes at the start, as the Python client does. And a file from a node needs a rule for [files that have parted](parted-leaders.md).
Until then, restart clients with the new file after each replacement.

**The test** is `known_bug_a_client_whose_last_known_node_fails_is_not_served` in `crates/sim/tests/real_clients.rs`. A client with the new file is served beside the old one.
The test kills the node. With 80 loops instead, its one transfer got through within 30 s.
