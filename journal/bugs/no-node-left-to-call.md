# A drain left no node that a new client would call

**Who found it.** A tester of the clients.

**How it showed.** Three hosts were added, and the three old nodes drained before those were started. The old ones [served on](successors-not-started.md), and `status` said so.
But every command that pays or reads, and every client that started from the new file, was refused until a successor ran.

**The cause.** A client dials a retired node only if a node has just named it as a leader, and here it reached none to ask.

**The fix.** `drain` and `replace` refuse to retire the last active node that answers, and name the nodes to start first. The manual already asked for that order.

With just one successor started, the same drain stopped the clocks until a second ran. So they also refuse to leave a single added node that answers, beside silent ones of its own epoch.

**Why clients do not fall back on retired nodes.** That was not built, since two runs look alike. A client has the file of the drain, in which the old nodes are retired and not revoked, and it reaches no successor.
In one run they have not been started. In the other they are down or cut off, the old nodes were revoked in a later epoch, and [a thief has their keys](old-keys.md) and addresses.
The client sees the same file and the same certificates, so to serve the first run is to send the token to the thief in the second. A client that starts from addresses is not even told of revocations.

**The cost.** Such a drain has to be given again once the successors run.

**What is left.** The commands of 0.3.0, or an edit by hand, can still make such an epoch, and the successors can stop again before any group has moved. New clients are then refused until two are started.

**The tests.** `the_last_node_that_clients_can_call_is_drained_only_once_a_successor_runs`, `the_old_nodes_are_not_drained_while_only_one_of_their_successors_runs`, and `known_bug_a_new_client_calls_no_retired_node_even_if_no_other_runs`.
