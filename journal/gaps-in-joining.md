# Two ways past joining, both open

[Joining](two-time-lines.md) leaves two wrong answers after a step of all sources. The second has a test in `sim/tests/clocks/known_bugs.rs` that is expected to fail.
Four others are fixed: [a small step after a restart](small-step-after-a-restart.md), [a forgotten time](time-told-by-two.md), [a file that a quorum missed](file-that-a-quorum-missed.md) and [a brief return to the old line](brief-return.md).

## A frozen machine bears out the one that was left behind
A node hears no master and no peer, so a step forward of 2 s leaves it on the old line. A leader follows the step, and is then frozen with its counter for 2 s, which puts it on the old line too.
If the two reach only each other, and neither hears a master, they tell a time that is 2 s behind. That can last for the holdover.

A new line could wait for the holdover whenever any machine is missing. Every step or restart beside one dead node would then stop all payments for 18 s to a minute.
They also served a stale strong read, until [a majority had to confirm those](two-frozen-machines.md). The wrong order is left, as for two frozen machines.

The test of the read is `a_frozen_machine_and_one_that_missed_a_step_serve_no_stale_strong_read`.

## Draining two missing machines forgets a time
This is [the forgotten time](time-told-by-two.md), when the two machines that went on were half of a group, and so their own support. The others rightly wait for them.
An operator then drains both. The others are now all the nodes that there are, and begin a line at once. If the sources have stepped back meanwhile, it may be below what the two said.
If the two are only cut off, they do not know that they are retired, and go on.

No wait can tell this from a run in which the two died first and nothing stepped. In that run the drain is the only way on, so a rule that refused it would stop the other groups for good.
Two other rules were weighed, and neither was built:

- Support could be half of all nodes, and never half of a group. Every drain's majority would then share a node with it. But a cluster that had lost most of its nodes would stop the groups that it still has.
- `drain` and `replace` could be refused until such machines are written off. That leaves the same answer behind an operator's word, and the runbook sometimes needs the replacement first.

The test is `known_bug_draining_two_missing_machines_that_held_half_a_group_forgets_a_time`. Start one of the two before you drain them, if you can, or else make sure that the sources have not stepped back.
