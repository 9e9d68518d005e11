# Simulated nodes hung up on their own slow handshakes

**How it showed.** With one of three regions dead, and the frames of another 800 ms late or more, simulated groups kept losing their leaders and confirmed nothing.

**The cause** was in the simulator's stand-in for connections. A link counted as open before its handshake was through, so the router waited for a receipt that could not yet come, and hung up after 2.5 s.
The caller also called again each second, and each call held up the stream anew. The daemon does neither.

**The fix.** During a handshake a simulated node neither calls again nor hangs up (`crates/sim/src/world/daemon/peers.rs`). The groups then confirm with frames up to 1.2 s late,
though at two transfers a second fronts refuse from a third to over two thirds for a `slow_leader`.

**What it costs.** Nothing, since the daemon is unchanged. That gives up on a TCP connection after 1.2 s and on a handshake after 3 s, which the simulator does not.

**The test** is `transfers_are_confirmed_with_one_region_dead_and_another_very_late` in `crates/sim/tests/long_waits.rs`.
