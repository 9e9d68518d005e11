# A wrong counter kept a mark alive for longer than a release waits

**How it showed.** In the simulator a mark proved a start after 515 s without a process, and another after twenty minutes. A folder that has moved is [released after a wait](reviews-of-replication.md#eighth-round), then of 510 s, on the ground that its old mark has expired.
If the old machine later starts its copy, confirmed transfers can be lost. The simulator moves no folders, so only the late proof was shown.

**The cause.** A mark's age was read from the counter, once, at the start. A counter that loses time while the node is down shows no break if it gains as much:

- before the end, while its clock hears no masters. The mark's last moment is then ahead, by at most the 50 s for which a clock serves unchecked;
- or after the start, before the first reading of the time.

Under stock servers the proof was lost in both runs.

**The fix.** A release after a move waits for 560 s (`node/src/moved.rs`). And until a start has a moment of its own, a gap in its counter counts towards the mark's age (`store/src/mark.rs`).

**What it costs.** That release comes 50 s later. A process that is paused before it has told the time loses its proof if the pause outlasts the mark.

## What is left

After the start, the counter can make up its loss with no gap, by running fast while the clock hears no masters. The node then reads just what it would if it had started earlier and waited longer for the time.
To end the proof would stop a group beside a dead node whenever a restart meets eight minutes of silent masters, and that restart is promised to cost 2 s.

By reading, the new machine's counter can also cut the wait short, if it runs fast for minutes.

**The tests** are in `sim/tests/membership/old_marks.rs`, with `known_bug_a_counter_that_runs_fast_after_a_start_keeps_a_mark_alive`, and in `moved.rs`. `models/moved.pml` has no wrong counters, and is unchanged.
