# A step hid in a quick answer between near regions

**How it showed.** Three regions were 8 ms of round trip apart. One region's masters stepped by 2 or 3 ms, and the others' 4 s later, which the promises allow.
Until then `Now` went back when it was asked of one region and then another, whether or not nodes had restarted.

**The cause.** An answer to a joining clock [leaves a doubt](small-step-after-a-restart.md) if it can hide a step. But one that took under 10 ms left none, although a healthy interval is far narrower than that.

**The fix.** Such an answer still counts at once, but leaves a doubt like any other (`hidden_by` in `engine/src/lane/joining.rs`). It leaves none if it took less than the width of the node's interval,
or if both nodes are in one region and have just heard their masters, since those have then moved both.

**The cost.** For 6 s after a start or a step, a request to a node that joined by a near region takes about a round trip to it longer, which is at most 10 ms. A cluster in one region pays only while a node hears no masters.

**What is left.** A round trip that is shorter than the interval's width adds that much to the step that cannot be seen. And by argument, a region with `2 * liars + 2` masters or more can have two agreements while they step.
Nodes that hear different ones are then guarded only by the clock's pause, against a step that is smaller than their round trip.

**The test** is `near_regions_keep_order_across_a_step_that_hides_in_a_quick_answer` in `sim/tests/clocks/small_steps.rs`. `models/late.pml` already gives a doubt to every answer that hides a step, and has not changed.
