# A drift that was not seen added up beyond its limit

## How it showed
In the simulator one reference was dead, and the active one's counter gained 1,250 ppm. Its standby heard it for 80 ms in every 900. Two right nodes ended 3.9 ms apart.
The promise is twice the standby's width, which was never over 1.6 ms.

## The cause
A standby took the active reference's interval whole if that overlapped its own and was under half as wide. So after each gap it stepped outside what it knew, on one machine's word.
The steps came on top of the 500 ppm that every node allows for.

## The fix
A standby never leaves its own interval on one machine's word. It keeps the overlap. If that is narrower than the interval that the active reference states, it keeps that much of its own,
because a sliver would be both wrong and sure of itself. It would not have been enough to do this only while in touch, since longer gaps allow the same steps.

## What it costs
A standby that is off by a step too small to be seen comes back to the others more slowly, at 500 ppm, unless both of them can correct it.

## The test
`a_drift_that_is_not_seen_adds_no_more_than_is_promised`, in `sim/src/timekeeping/stories.rs`, with no gaps and with gaps of 0.8 and 1.9 s.
