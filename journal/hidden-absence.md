# One wrong counter hid an absence, and the written-off formed a second group

**How it showed.** In the simulator two voters of three were down for 11 s and were written off. One machine's counter stood still for 10 s of that. Out of the survivor's reach they formed a second group, if also:

- that counter was set forward by as much just after the start, or ran fast, before the first reading of the time;
- or it had jumped by as much just before the process ended.

A step back of the sources [did the same](freeze-in-an-absence.md) for a release.

**The cause.** Two replicas [back each other](written-off-restart.md) unless they were down together for 5 s. A mark measures an absence by the counter, and widens it if the time then shows a break.
Here the two errors cancelled, so the time showed none, and the absence seemed to have lasted a second.

**The fix** is in `store/src/mark.rs`. An absence lasts until the new process hears a time from its masters, and begins before any gap that the referees had not shown to be a pause.
To count only gaps after a start was tried first. It missed the counter that runs fast.

**What it costs.** A start that reaches no masters counts as down, and so does a pause just before the end. So two voters that restart beside a dead third, and both hear no time for 5 s, wait for it or for its write-off.
The mark has one more field.

**What it does not catch.** A counter that runs ahead before the end with no gap of 300 ms, unnoticed by its clock, and then loses just as much. It would have to hide all but 5 s of the absence, and the command waits 10 s. The written-off then form a second group. This is open, and no fix has been tried: `known_bug_a_counter_that_ran_ahead_before_the_end_hides_an_absence`.

**The tests** are `a_counter_that_is_set_forward_just_after_a_start_does_not_hide_an_absence` and the three after it, in `sim/tests/membership/written_off.rs`. The models have no lengths of time, and are unchanged.
