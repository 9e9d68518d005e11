# A step hid in a quick answer between near regions

**How it showed.** Three regions were 8 ms of round trip apart. One region's masters stepped by 2 or 3 ms, and the others' 4 s later, which the promises allow.
Until then `Now` went back when it was asked of one region and then another, whether or not nodes had restarted.

**The cause.** An answer to a joining clock [leaves a doubt](small-step-after-a-restart.md) if it can hide a step. But one that took under 10 ms left none, although a healthy interval is far narrower than that.

**The fix.** Such an answer still counts at once, but leaves a doubt like any other (`hidden_by` in `engine/src/lane/joining.rs`). It leaves none if it took less than the width of the node's interval.

**It came back within one region.** At first an answer also left no doubt if both nodes were in one region and had just heard their masters. But an agreement may rest on samples that are eight polls old, which is longer than the pause.
Two nodes whose path to the masters turned slow at the step stayed fresh on the old line. Two others, some milliseconds away, joined by them, and `Now` went back. So that exception is gone.

**The cost.** For 6 s after a start or a step, a request to a node takes about a round trip to its peers longer, which is at most 10 ms, and no transfer is hasty. That ends as soon as they answer within the width of its interval.
The error bound does not grow. A node that has only lost its support counts such an answer for the fourth rule only if both ends hear their masters.

**What is left.** A round trip that is shorter than the interval's width adds that much to the step that cannot be seen.

**The tests** are `near_regions_keep_order_across_a_step_that_hides_in_a_quick_answer` and the one after it, in `sim/tests/clocks/small_steps.rs`.
`models/late.pml` already gives a doubt to every answer that hides a step, and has not changed. It has no step that hides within a region.
