# A far host with a wrong counter left the sound standby too wide

**How it showed.** After [two other mends](drift-that-keeps-the-lead-moving.md), 3 of 2,400 simulated runs still stopped nodes. In each, one reference's host had a wrong counter and slow paths, and was cut off from the masters, which then need both other references.
No timestamp was wrong.

**The causes.**
- A reference drops its time if its middle lies outside what the other two say, and takes the span of those. But slow paths had made that span 15 ms wide, where the sound standby's own interval was 2 ms.
- A standby does not follow the active reference away from a third that may not hear it. The third was the host at fault, and stayed just aside of the active one. So the standby waited for good.
  A further search found that it did so too if that third backed the active one over a slow path. That stop was new, since only the earlier mends let a reference with such a path lead.

**The fix.** A reference drops its time in that way only if the span is under twice as wide as its own. And a standby that is over 1 ms unsure no longer waits for a third whose round trip is over 8 ms, or that backs the active reference.
It still does not follow if that third contradicts the active reference, and never leaves its own interval. `models/time.pml` has neither rule, and is unchanged.

**The cost.** A reference that is aside of the others after a small step stays so for longer, if its paths to them are slow.

**The tests** are `a_standby_does_not_drop_its_time_for_a_far_vaguer_one`, `a_drift_behind_two_slow_paths_stops_no_node` and `a_standby_does_not_wait_for_ever_for_a_third_that_is_far_away`, in `sim/src/timekeeping/links.rs`.
