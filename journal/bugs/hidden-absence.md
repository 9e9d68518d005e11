# One wrong counter hid an absence, and the written-off formed a second group

**How it showed.** In the simulator two voters of three were down for 11 s and were written off. One machine's counter stood still for 10 s of that. Out of the survivor's reach they formed a second group, if also:

- that counter was set forward by as much just after the start, or ran fast, before the first reading of the time;
- or it had jumped by as much just before the process ended;
- or it had run ahead by as much with no gap, while its clock heard no masters.

A step back of the sources [did the same](freeze-in-an-absence.md) for a release, and so did [one that a counter hid](step-that-a-counter-hides.md).

**The cause.** Two replicas [back each other](written-off-restart.md) unless they were down together for 5 s. A mark measures an absence by the counter, and widens it if the time then shows a break.
Here the two errors cancelled, so the time showed none, and the absence seemed to have lasted a second. One counter was enough, since two absences overlap for no longer than the shorter.

**The fix** is in `store/src/mark.rs`. Both ends of an absence are times that masters told, so no counter can shorten it. It begins at the last time that the old process heard from more masters than may lie, as they said it and not aged by the counter (`Client::last_told`).
It lasts until the new process hears a time. It also begins before any gap that the referees had not shown to be a pause.
To count only gaps was tried first, at each end. It missed the counter that runs fast.
To let the longer of two absences decide would also do, but a brief restart would then stop a group whenever a second voter was down for long and the third is dead.

**What it costs.** A process counts as down while it hears no masters, just after its start or just before its end, and so in a pause just before its end. So two voters that restart beside a dead third, and both hear no time for 5 s, wait for it or for its write-off.
An absence is longer by up to one poll of the clock. That is 0.1 s by default, but with a `clock_poll_ms` of several seconds any two that restart together may wait so.
The mark has two more fields.

**The tests** are `a_counter_that_is_set_forward_just_after_a_start_does_not_hide_an_absence` and the five after it, in `sim/tests/membership/written_off.rs`. The models have no lengths of time, and are unchanged.
