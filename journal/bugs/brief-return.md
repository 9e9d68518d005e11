# A brief return to the old line outlasted the wait for missing machines

## How it showed
Two nodes were cut off and heard no master when the sources stepped forward by 2 s. The other three waited until those two clocks must have aged past 10 ms. Halfway through, the sources returned to the old line for a second.
The two heard only that second, and the three missed just that one. So the two still served the old line when the three began the new, and their `Now` was 2 s low.

## The cause
The wait rested on what the missing machines heard from their masters, which nobody else can know.

## The fix
A clock that has had no [support](time-told-by-two.md) for 13 s stops, whatever its masters say, and goes on [only if no other line can have begun](stopped-after-a-long-cut.md). Every set that may begin a line has a node of any support.
That node may itself have gone back to the old line meanwhile. So each member of the set now counts the wait for itself, from when it was first above its bar in its present run, and says so in its answers.

## What it costs
Beyond the cost of support, a needed node that restarts during the wait begins it again. In return, clocks that have kept to their line need not wait again after a long cut.

## The tests
`a_brief_return_to_the_old_line_does_not_outlast_the_wait_for_missing_machines` and `a_node_that_has_lately_supported_the_old_line_is_not_yet_part_of_a_quorum`, in `sim/tests/clocks/support.rs`.
`models/support.pml` has both rules.
