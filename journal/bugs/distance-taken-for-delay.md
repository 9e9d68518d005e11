# Far regions were taken for an overload

**How it showed.** In the simulator, with two transfers a second and no fault, fronts refused many as `OVERLOADED` for a `slow_leader`.
With 110 ms each way between regions that was 5 to 40% of them, with 250 ms 57 to 85%, and with 600 ms nearly all. No answer was wrong.

**The cause.** A front refuses a share of the requests for a leader whose round trip and commits are together over 400 ms late. Any round trip beyond 100 ms counted as late, although no refusal shortens a distance.

**The fix.** Admission first takes off what the distance explains (`delay_beyond_distance` in `crates/engine/src/lane/lag.rs`). The distance is the usual round trip to that leader, or to the nearest other region if that is longer, and only its part beyond those 100 ms counts.
Frames on such links are held. So the lag is excused that part and as much again, up to 400 ms more. The backlog is excused four times that part, since under stock servers a commit was seen to take nearly so long.
Neither is excused more than 1.5 s, and what is left of each is stretched so that 2 s are still 2 s.

**The first fix let an overload stop payments** ([the account](overload-taken-for-distance.md)), which is the reason for the last sentence.

**What it costs.** Nothing while regions are within a round trip of 100 ms. Beyond that, a leader that is really overloaded is shed later.
A light load is still refused where a healthy commit takes over 1.7 s. Under stock servers that was a quarter of it at 400 ms each way, and three fifths at 600 ms. Up to 300 ms it was none, and so it was under the project's own masters up to 600 ms.

A cluster on such links also takes about a minute to [elect its first leaders](two-time-lines.md). That is unchanged.

**The test** is `a_light_load_is_confirmed_however_far_apart_the_regions_are` in `crates/sim/tests/far_regions.rs`.
