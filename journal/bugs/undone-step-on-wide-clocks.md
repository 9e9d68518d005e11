# A step that was undone stopped a wide clock for six seconds

This is open. No answer is wrong, and the pause ends by itself.

**How it shows.** In seed 16004868, with three regions and error bounds of 8.8 ms, all sources stepped back by 574 ms and later forward again. One node had been paused, and so had left the first line only 5.4 s before.
It refused for 6.3 s after the second step, where the others served within their second. Seed 16016468 is alike.

**The cause.** An answer from another region is slow, and counts at once only if it could not [hide the step](../../docs/design.md#joining). A clock measures that step against every line that it has left in the last 6.1 s (`Runs::begin` in `clock/src/client/runs.rs`).
The first line overlapped the new one, and drift had widened it past the 10 ms limit. So it no longer showed that the two are the same line, and the step counted as zero.
The node then waited until every clock must have followed, as it does after a small step.

**Why it was left.** Another region may still be on that first line, and a wide line can hide a real difference. To leave it out would end a wait that order rests on.

**The tests** are `known_bug_a_step_that_is_undone_stops_wide_clocks_for_six_seconds` and `that_pause_ends_by_itself_and_narrow_clocks_have_none` in `sim/tests/clocks/small_steps.rs`.
