# A node gave up its proof just before it was borne out

**How it showed.** In seed 15300148, under stock servers, a node was dead and another was restarting when the sources stepped back. One of the rest recovered as from an old disk, and payments stopped.

**The cause.** A lane gives its referees a second to bear it out against [a peer's old line](proof-thrown-away.md). It heard such a line just as its own era fell into doubt. The peer's did too, so the peer told that line no more.
Both waited for the restarting node for over a second. The peer was borne out 25 ms sooner, and told its old line again, which by then seemed overdue.

**The fix.** A frame with no old line ends that second, and the next one that has one begins another.

**What it costs.** A node that really was restored may begin its recovery a second later. It takes nothing from those frames meanwhile.

**The test** is `a_peer_that_is_borne_out_a_moment_sooner_costs_no_proof` in `sim/tests/membership/meetings.rs`. No model has this wait.
