# A clock that had seen a step joined the old line with no doubt

**Who found it.** An independent test of the clocks, on real processes.

**How it showed.** Three regions were 6 ms apart, on sources with bounds of 5 ms. A step of −12.5 ms reached one of them 3.5 s early. Its transfers landed below ones that another region had already confirmed.

**The cause.** Its clocks saw the step, paused, and joined again by the other regions. An answer that took less than an interval's width [left no doubt](step-in-a-quick-answer.md), although the step hid in it.

**The fix.** Until a run has lasted as long as sources may be apart, every answer leaves a doubt: how far the sender's interval can reach beyond ours. The first 3 ms of it widen the interval, and the rest is waited out.

**The cost.** For 6 s after a start or a step, a node's interval is wider at each end by a round trip to its peers, and by the 1.4 ms of their cover.

**The test** is `near_regions_keep_order_across_a_step_just_wider_than_their_intervals` in `sim/tests/clocks/small_steps.rs`. The model is `cover.pml`.
