# With regions far apart, an idle cluster refused holds as overloaded

**Found by** a tester. With round trips of 150 ms, three nearly idle nodes refused 42 to 55% of a steady stream of holds as `lasting`. Release 0.5.0 refused none.

**Cause.** A window is what its leader finished in a fixed 400 ms. A hold takes three round trips, so from about 130 ms apart the window never grew, and only the lane's free room was left. [Admission by cost](../admission-by-cost.md) counts that room in weight, which made it 4 to 66 times smaller for holds.

**Fix.** The target is five measured round trips to the farthest region, if that is longer, and at most 3 s. The free room grows with it, up to half of the lane. With the target alone, a cold window took 3 s to grow, and 8% of a run of 6 s were refused.

**Test.** `an_idle_cluster_refuses_no_holds_when_its_regions_are_150_ms_apart`.

**Still open.** At 250 ms the same test has 17% refused, at 220 to 440 holds of 64 legs a second. We did not trace why. The test is `known_bug_an_idle_cluster_refuses_wide_holds…`.

**Cost.** None up to round trips of 80 ms. Beyond that, requests wait longer in an overload before any is refused.
