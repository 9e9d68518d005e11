# A short step forward was served before it was saved

## How it showed
One node of three was down, and the disks of the other two hung for a moment. The sources stepped forward by 550 ms, and the two told the time. Both restarted as the sources stepped back.
They then told a time that was 86 ms below their last answer.

## The cause
After a restart a node waits for the lower of two bounds: 1.4 s beyond its saved proof, and where the line of that proof has come by its counter.
[Stamps were kept within the first](unsaved-proof.md), but not within the second. A step of 0.4 to 0.8 s fits within the first, and is more than the pause makes up for.

## The fix
When a clock leaps over 350 ms ahead of its line, the lane takes and witnesses no stamp until a proof from the new line is saved, on its own disk or on two others.

## What it costs
After such a step, or a freeze of that length, the first timestamp may wait up to 200 ms for the next save. It is up to 700 ms on a node whose disk hangs.

## The test
`a_short_step_forward_is_saved_before_it_is_served`, in `sim/tests/clocks/old_lines.rs`. `models/leap.pml` has the rule, and finds the bug with `LEAP_IS_UNSAVED`.
