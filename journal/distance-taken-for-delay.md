# Far regions were taken for an overload

**How it showed.** In the simulator, with two transfers a second and no fault, fronts refused many as `OVERLOADED` for a `slow_leader`.
With 110 ms each way between regions that was 5 to 40% of them, with 250 ms 57 to 85%, and with 600 ms nearly all. No answer was wrong.

**The cause.** A front refuses a share of the requests for a leader whose round trip and commits are together over 400 ms late. Any round trip beyond 100 ms counted as late, although no refusal shortens a distance.

**The fix.** Admission first takes off four times what the distance has beyond those 100 ms (`delay_beyond_distance` in `crates/engine/src/lane/lag.rs`). That is one round trip to the leader and one for its commit, and as much again because frames on such links are held.
The distance is the usual round trip to that leader, or to the nearest other region if that is longer. Of 2,160 transfers, on 36 layouts with 110 to 600 ms each way, one was then refused.

**What it costs.** Nothing while regions are within a round trip of 100 ms. Beyond that, a leader that is really overloaded is shed later, and from about 500 ms each way not by this rule at all. The lanes' windows and the deadlines still hold.

A cluster on such links also takes about a minute to [elect its first leaders](two-time-lines.md). That is unchanged.

**The test** is in `crates/sim/tests/far_regions.rs`.
