# A frozen machine bore out one that had missed a step

**Who found it.** An attack on the rules for joining.

**How it showed.** D hears nobody, and the sources step forward by 2 s. The others begin a new line without it. A is then frozen for 2 s, wakes on D's line, and the two told a time below a confirmed transfer.

**The cause.** A line may begin without one machine, which then counted as the one wrong clock, for its whole holdover.

**The fix.** D has evidence that it may have been left behind. The others pause for at least 400 ms before they begin, so its proof grows at least that old.
After such a gap it gives and witnesses stamps only while it hears its masters. Two other machines that agree with it end that, and so do masters that are heard 6 s later.

**The test** is `a_frozen_machine_does_not_bear_out_one_that_missed_a_step` in `sim/tests/clocks/wrong_times.rs`. The model is `left_behind.pml`.

**What it costs** (reasoned). A node that hears no master, has been out of touch for 400 ms, and reaches only one other machine has no holdover.

**That stopped two of three machines after a pause.** Under servers that limit the rate, an independent test measured 8 and 11 s, where 0.3.0 took 0.7 s.
Among three machines, one other now ends the wait if it is still in a run in which it agreed before the gap. No line begins without both, so it would have had to begin a new run.
The test is `a_pause_beside_a_dead_node_stops_no_clock_…` in `sim/tests/clocks/rate_limits.rs`, and the model's case is `THREE`.

**So did a restart,** as another independent test found, for as long as the survivor's masters were in holdover. A run now also counts if it agreed before it had joined, since the third machine serves no line alone.
The survivor puts its question ahead of the answer on which the other may join. The tests are the two `a_restart_beside_a_dead_node_stops_no_clock_…`.
To drop the whole rule among three machines would keep the order, but would let a frozen machine and D tell a time that is not true.

**What is left,** by reading. A lane still waits for its masters if that one answer is lost, or if the restarted node has fewer lanes and so does not ask it.
A retired machine counts as a fourth until it is revoked, and the stop then remains (`known_bug_a_pause_beside_a_dead_and_a_retired_node_…`).
D also still lets out replies that were stamped before the gap. [Masters that are late to step](lone-machine-with-late-masters.md) needed another rule.
