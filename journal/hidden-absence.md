# One wrong counter hid an absence, and the written-off formed a second group

**How it showed.** In the simulator two voters of three were down for 11 s and were written off. One machine's counter stood still for 10 s of that. Out of the survivor's reach they formed a second group, if also:

- that counter was set forward by as much just after the start, before the first reading of the time;
- or it had jumped by as much just before the process ended;
- or the sources stepped back by as much, and the two were released.

**The cause.** Two replicas [back each other](written-off-restart.md) unless they were down together for 5 s. A mark measures an absence by the counter, and widens it if the time then shows a break.
Here the two errors cancelled, so the time showed none, and the absence seemed to have lasted a second.

**The fix** is in `store/src/mark.rs`. A gap in the counter next to an absence counts as part of it: after a start until the first reading of the time, and before the end unless the referees have shown it to be a pause.
And if the referees find lost time that the clock does not show, the mark no longer knows its absence, so a release cannot go by it.

**What it costs.** A pause at either end counts as time down. After a loss that only the referees saw, a wait that `release` used to end can take a write-off. The mark has one more field.

**What it does not catch.** As everywhere, a jump of under 300 ms is no gap. Nor is a counter that stands still and then runs fast, by just as much, while its node has no time. Each matters only if what is left of the absence is under 5 s, and the command waits 10 s.

**The tests** are `a_counter_that_is_set_forward_just_after_a_start_does_not_hide_an_absence` and the three after it, in `sim/tests/membership/written_off.rs`. The models have no lengths of time, and are unchanged.
