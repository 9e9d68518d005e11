# Brief restarts added up to an absence that could have been written off

**How it showed.** In a run of the audit all processes were killed twice, 11 s apart. Pauses, a cut and two more kills kept three voters of five from rejoining in between. None was down for over 1 s.
They then would not back each other, and waited for an operator.

**The cause.** Two replicas [back each other](written-off-restart.md) unless they were down together for the 5 s that a write-off takes. A mark kept one span for that, from the first death to the last start.

**The fix.** A write-off names only nodes that have had no process for 5 s without a break. So a start forgets an earlier span that was shorter, if the node has since been up for 2 s (`taken_over` in `store/src/mark.rs`).
A span of 5 s is kept until the replicas have rejoined, as before. Shorter lives do not break a span, since an operator could well take a node that keeps failing to start for one that is down.

**What it costs.** Nothing. Nodes that never stay up for 2 s, for 5 s on end, still wait.

**Checked since.** `brief_restarts_around_a_write_off_do_not_hide_it` has nodes that are cut off, paused, frozen or without a clock between their starts. The rule held, but [the measure of an absence](hidden-absence.md) did not.

**The tests** are `brief_restarts_do_not_add_up_to_an_absence_that_could_have_been_written_off` and the one after it, in `sim/tests/membership/written_off.rs`. The models have no lengths of time, and are unchanged.
