# A region that rebooted during a step kept a round trip of cover

**Who found it.** A tester of 0.6.0, on real processes.

**How it showed.** One region's sources had stepped, and a power cut in the other killed one of four masters. At 140 ms between them, its nodes refused for good. At 240 ms all payments stopped.

**The cause.** The far offset did not explain the far time, so each master knew its own offset only within the round trip, and allowed for any other in that range. It narrowed the range only once it heard all its peers.

**The fix.** It also narrows it once so many keep its time that they share an honest master with every quorum. That is three of four. A silent master can then only widen a node's interval.

**The test.** `a_region_that_reboots_during_a_step_does_not_allow_for_one_dead_master_of_four`.

**The cost.** None.

**What is left.** Among 2f+1 masters that [still takes all](../stops-of-the-time.md#one-of-2f1-masters-is-silent-or-has-no-source).

## Seven seconds after every reboot

The test above still waited 6.9 s. A master that took a far time kept that interval in its cover for 7.5 s, in case its sources had just taken a step that the others were yet to. So a distant region refused for that long, with no step at all.
It now stays [strayed](../without-a-quorum-of-regions.md) for 8.6 s instead, so its requests wait up to a round trip and none is refused. Among 3f+1 masters it also allows for at most 40 ms of other offsets from the start, or one poll of its source would have kept the round trip as long.

To delete the rule outright misordered two local answers by 16 ms. `a_region_that_takes_a_far_time_allows_for_a_step_that_is_on_its_way` shows that, and `a_distant_region_that_reboots_serves_within_15_s` the wait.
