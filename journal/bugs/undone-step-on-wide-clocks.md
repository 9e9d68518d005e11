# A step that was undone stopped a wide clock for six seconds

**Who found it.** The simulator. No answer was wrong, and the pause ended by itself.

**How it shows.** In seed 16004868, with three regions and error bounds of 8.8 ms, all sources stepped back by 574 ms and later forward again. One node had been paused, and so had left the first line only 5.4 s before.
It refused for 6.3 s after the second step, where the others served within their second. Seeds 16016468 and 771002204 are alike.

**The cause.** An answer from another region is slow, and counts at once only if it could not hide the step. A clock measures that step against every line that it has left in the last 6.1 s (`Runs::begin` in `clock/src/client/runs.rs`).
The first line overlapped the new one, and drift had widened it past the 10 ms limit. So it no longer showed that the two are the same line, and the step counted as zero.
The node then waited until every clock must have followed, as it does after a small step.

**The fix.** A line that overlaps the new one shows no step, however wide it is. The clock then knows just as little as after a restart, and joins in the same way: with a doubt for all that could hide in the answers.

**The cost.** For those seconds the node answers about a round trip later, where it refused.

**The test** is `a_step_that_is_undone_stops_wide_clocks_for_under_a_second` in `sim/tests/clocks/small_steps.rs`.
