# A step far forward and back stopped all payments until that time

## How it showed
All sources were a year ahead for a second, and a transfer was confirmed. When they were put right, every node refused for a year. No alert said for how long, and the runbook had no way out.
Two machines that are far ahead at the same moment have the same effect.

## The cause
The wait is right. A client holds a timestamp from next year, and all later ones must be above it. So the ledger must either wait or stay ahead of its sources, and it had no means to do the second.

## The fix
`time_offset_s` in the cluster file is added to all that a node's masters say. A change of it is a step of that node's sources, so it needs no new rule: the node pauses, stays above its bar, and must join.
Hosts may therefore be edited one by one. One with another value is alone on its line and refuses. The value is in whole seconds, so no difference can hide in a round trip.

If the step forward had lasted under 1.4 s, the clock itself paused for the year. It counted that on its counter, so no later step could end it, and `status` said only that it was unsynchronised.
That pause now ends at a time and not after a span, so it follows the sources both ways.

`meridian_clock_wait_seconds` says how far a clock is below the time that was used. Beyond a minute `MeridianTimeFarBehind` fires, and `status` names the offset that would end the wait. The runbook has the steps.

## Why a far step forward is not refused
A node that starts cannot tell such a step from a long stop, and one that runs cannot tell it from a freeze of its machine. So a refusal would stop every cluster that was off for long until an operator came,
or else a restart would get round it. It would also stop payments when sources that were far behind are put right.

## What it costs
Nothing until it is used. The ledger's timestamps are then ahead of the time of day for good.

## The tests
`an_offset_ends_the_wait_after_a_step_far_forward_and_back` and the two after it in `sim/tests/clocks/far_ahead.rs`, and `cluster/far_ahead.rs`, which follows the runbook on real processes.
