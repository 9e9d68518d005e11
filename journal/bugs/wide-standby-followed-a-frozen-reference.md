# A standby with a wide interval followed a frozen reference

## How it showed
One reference had been down for two hours, so its interval was seconds wide. It started while the active one was frozen for 2 s, and its path to the third was slow.
It followed the frozen one, and the two outvoted the third. All three went back by 2 s, and transfers were out of order by as much.

## The cause
A wide standby cannot check the active reference. It was allowed to follow anyway if the third was wide too, since no clock could then have been served for long.
But it judged the third by a sample, and a sample is as wide as its round trip.

## The fix
The width that the third states would not do either. It may have restarted from a file that is older than what it served, or have taken the span of the other two.
The ceiling is the record of what has been served, and it is on disk. Masters need two references, so at least one of any pair. A wide standby now follows only if its
whole interval is above the pair's ceiling by more than a clock's holdover. Otherwise it needs the masters, or both other references with narrow intervals.
No reference takes or serves a time that is too wide for a node to serve.

## What it costs
A reference that comes back wide has no usable time while its masters are silent and its path to either peer takes over 20 ms.
After a stop of all three for about 20 s, the old pair may wait a second more before it goes on. It no longer needs the third for that.

## The test
`a_wide_standby_does_not_follow_a_frozen_reference_while_nodes_serve`, in `sim/src/timekeeping/stories.rs`. In the model it is `WIDE_SAMPLE_MEANS_UNSERVED`.
