# A step forward paused callers for over a second

**How it showed.** All sources stepped forward, in one region. Nodes refused for 0.5 s, as they should. Some transfers that they took next were answered 0.6 s later, so callers waited up to 1.17 s where 1 s is promised. None was lost.

**The cause.** After a step forward a lane [doubts each peer's first frame on time](proof-thrown-away.md#what-is-left) for up to 200 ms, and drops the votes that come meanwhile.
The frames themselves had arrived, so nothing told the owner of a loss. It sent its Prepares again only after `RESEND`.

**The fix.** The doubt stays as it is. When a peer's frames cease to count as from the future, the lane treats that as it does [a gap in their count](ring-across-regions.md), and repeats its open questions to that peer at once (`note_lead`).
In the simulator the longest wait of 16 steps fell from 1.14 to 0.69 s.

**The cost.** Each question to that peer that is open at the end of a doubt may be sent once more.

**The test** is `a_step_forward_costs_a_second` in `crates/sim/tests/clocks/pauses.rs`.
