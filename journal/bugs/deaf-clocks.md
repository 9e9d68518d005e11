# Clocks that heard no master were left behind

**Who found it.** A review of [the cover](../cover.md), and then the simulator.

**How it showed.** Two of five nodes heard no master, while the sources rose by 75 µs five times a second. No clock saw a step, and `Now` on the two fell below the others' answers.

**The cause.** A cover holds only the lines that its clock has heard of. The others forget the old line after 7 s, and the holdover lasts for 50.

**The fix.** After 1.1 s without an agreement, a cover has a gap. Its node then waits out a doubt of 40 ms before each stamp and each reply, until the gap has left the cover.
That is the furthest that sources can lead another clock unseen in one holdover: 20 ms for the width of its line, 10 for the drift that it allows, and 10 for its counter's. `models/deaf.pml` came first, and catches a doubt of 20 ms.

An independent test of that found two faults. A node that restarted and joined by two such nodes did not take on their doubt, and misordered transfers. Answers now state it.
And mere jitter made a gap, because a clock keeps its last agreement against slower ones. Those now go into the cover before a gap would open.
Their tests are in `sim/tests/clocks/dead_masters.rs` and `clock/tests/clock/following.rs`.

A wider interval was rejected, since stamps may be only so far ahead. To keep every cover for a whole holdover would add 20 ms to all commits.

**The cost,** reasoned and not measured: up to 80 ms on each request through such a node, and for 7 s after. That includes a node that was paused for over 1.1 s.

**The test** is `clocks_that_hear_no_master_are_not_left_behind…` in `sim/tests/clocks/wrong_times.rs`.
