# A counter that catches up passed a restore off as a step

**How it showed.** In the simulator, under stock servers, a machine was put back by 3 s. Its clock showed the loss, and it waited for its referees. Its host then made up the lost time in small jumps.
The two peers that were left had not heard it since before the snapshot. They found its counter right, it voted with its old log, and a confirmed transfer was lost.

**The cause.** [Another mend](peer-down-during-a-step.md) let a referee that has missed counts bear a node out, unless the node had seen a gap. It assumed that a counter which is set forward always leaves one.

**The fix.** That mend is undone: a referee that has missed counts always speaks against the node. We first let it count while the node stayed on the line that its first break led to.
But a line allows for drift, and after some minutes that allowance hid a restore of 150 ms.

**The cost.** The stop that the mend had ended is back.

## What is left

The host may catch up before the clock has followed the loss, or while the sources step forward by as much. The node then has no gap, and reads what it would after a cut or a step.
With no break it does not wait for its referees at all. So the restore is missed unless one that remembers the undone time answers before the node is asked to vote: under our own masters it was missed while they were out of reach.
That was so before either mend. To wait for a referee's word after every cut would stop a group whenever its masters are silent beside a dead voter, and was not built.

**The tests** are `a_counter_that_catches_up_does_not_pass_a_restore_off_as_a_step`, `a_gain_that_passes_for_drift_does_not_pass_a_restore_off_as_a_step` and `known_bug_a_counter_that_catches_up_at_once_hides_a_restore`, in `sim/tests/membership/steps_or_restores.rs`.
`models/era.pml` finds the loss with `MISSED_COUNTS_NEED_A_GAP`.
