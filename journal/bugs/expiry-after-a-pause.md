# A node that woke from a pause took an expired token

**Who found it.** An independent test of the credentials.

**How it showed.** A node was paused while a token expired. Transfers that were sent 3 s later waited in its sockets, and were confirmed when it woke.

**The cause.** Calls read no clock. They trusted a flag that a timer set every 200 ms, and the sockets were read before that timer ran.

**The fix.** After each read of a socket, and before it acts on the bytes, a node compares its clock with the next expiry. That is one reading of the clock for each read, and none while no token has an expiry. It was not measured.

**What is left.** A node whose clock stood still too goes by that clock until its next sync. Only a check by the leader would close that, as for [a missed revocation](stale-node-serves-a-revoked-token.md).

**The test** is `a_node_denies_a_token_as_soon_as_its_clock_has_passed_the_expiry`, in `crates/cli/tests/cluster/tokens.rs`. A first one paused the node, and passed without the fix, since the timer won that race.
