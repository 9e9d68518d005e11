# An overload was taken for distance

**How it showed.** In the simulator, with 500 ms each way between regions and every node starved, none of 10,000 transfers was confirmed. So it was at 250 ms with only a leader's two followers starved.
No answer was wrong. At 250 ms under stock servers a light load was also still refused now and then, so that its test passed only by luck.

**The cause.** [Admission took the distance off](distance-taken-for-delay.md) the sum of a leader's lag and backlog. But neither is ever told as more than 2 s, so from far enough a queue of any length looked bearable.
Fronts then let in more than could finish before its deadline.

**The fix.** Each of the two has its own allowance, of at most 1.5 s, and the rest is stretched to end at 2 s (`beyond` in `crates/engine/src/lane/lag.rs`). So a full measure is hopeless at any distance, also at one that was first measured in an overload.
In 20 runs of each story, 1,500 to 4,000 of the 10,000 were then confirmed.

**What it costs.** The other account has the light loads that are still refused. With starved followers up to a fifth of all requests still ended as `unknown`, and mostly under 4%.

**The tests** are `a_starved_cluster_carries_what_it_can_across_far_regions` and `so_does_a_leader_whose_far_followers_are_starved` in `crates/sim/tests/far_regions.rs`.
