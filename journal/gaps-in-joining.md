# Four ways past joining, all open

[Joining](two-time-lines.md) leaves four wrong answers after a step of all sources. Each has a test in `sim/tests/clocks/known_bugs.rs` that is expected to fail.

## A node that restarts does not see a small step
One region's masters step by 30 ms, and the others' 4 s later. The regions are 80 ms apart. Two nodes of the first region restart meanwhile.
A running clock would measure the step against its old line and wait. These have none, so they join on answers that are too slow to show it, and then witness for each other.
Timestamps are out of order by the size of the step, until the other masters follow.

It can be fixed. The plain way is to trust no slow answer for 6.1 s after a start. That would stop every restart across regions for so long, unless two near machines serve.
A cheaper way is to let such a node serve at once, but for that time take as its second clock only machines that are not in the same state. Neither is built.

The test is `known_bug_nodes_that_restart_do_not_see_a_step_that_hides_in_a_round_trip`.

## A frozen machine bears out the one that was left behind
A node hears no master and no peer, so a step forward of 2 s leaves it on the old line. A leader follows the step, and is then frozen with its counter for 2 s, which puts it on the old line too.
If the two reach only each other, and neither hears a master, they tell a time that is 2 s behind. That can last for the holdover.

A new line could wait for the holdover whenever any machine is missing. Every step or restart beside one dead node would then stop all payments for 18 s to a minute.
They also served a stale strong read, until [a majority had to confirm those](two-frozen-machines.md). The wrong order is left, as for two frozen machines.

The test of the read is `a_frozen_machine_and_one_that_missed_a_step_serve_no_stale_strong_read`.

## A time that only two missing machines told is forgotten
Three nodes of five are down for 80 s, and the other two answer `Now`. Those stop, the sources step back by 70 s, and the three start. They hold a majority of every group, so they serve after
their wait, from below that answer. No transfer is concerned, since none could commit meanwhile.

The three cannot tell this from a run with no step, in which the two died first. So either they wait for an operator whenever two machines are missing at a start, or `Now` must need a majority too.

The test is `known_bug_a_time_that_only_two_missing_machines_told_is_forgotten`.

## A brief return to the old line outlasts the wait for missing machines
Two nodes are cut off and hear no master when the sources step forward. The other three wait until those two clocks must have aged past 10 ms. Halfway through, the sources return to the old line for a second.
The two hear only that second, and the three miss just that one. So the two still serve the old line when the three begin the new, and their `Now` is 2 s low.

The wait could start again whenever a clock misses a few polls. That would only shorten the return that does it, and on a busy machine the wait might never end.

The test is `known_bug_a_brief_return_to_the_old_line_outlasts_the_wait_for_missing_machines`.
