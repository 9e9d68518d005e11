# Slow name servers stopped every new connection

**How it showed.** Lookups took 5 s, as they do when the first of two name servers is down. A node that restarted never reached its peers, and after a second restart nothing committed. The commands reached no node either.

**The cause.** A lookup and its connection had one short time limit between them. The late answer was thrown away, and the next try began again.

**The fix.** Nodes and the Rust client share one way to look up a name (`cluster/src/lookup.rs`). A lookup outlives the try that began it. Each try begins another if none is under way, but goes by the last answer if there is one.
A node's call to a peer, and an operator's call to a node, wait for the first answer before their time begins.

**The cost.** After a name has moved, one try still goes to the old address. A process that has just started waits for one lookup, and so does a command, beyond its deadline.

**The tests** are `a_peer_is_reached_although_the_lookup_of_its_name_is_slow` in `crates/node/src/peers/tests/names.rs`, and `a_command_waits_for_a_slow_lookup_and_the_next_does_not` in `crates/client/tests/sockets.rs`.
