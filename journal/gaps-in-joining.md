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

If the others have rebooted, and each that has replicas has one that is held, they [now wait](old-disk-begins-a-line.md) for a write-off too. After that, or if only their processes restarted, the fault is as it was.

**No rule can end this and keep the other promises.** Take two runs in which three nodes of five stop, start 10 s later by their sources, and hear no more of the other two, which an operator then drains.

1. The two died with the three, and nothing stepped. The three must go on, or `drain` and `replace` never finish and the other groups stop for good.
2. The two held a group's majority, so they had to go on serving. They did so for 80 s, and then the sources stepped back by 70 s.

After a reboot the three see the same in both, and any wait of theirs is beaten by a longer second run. So a rule must either stop a group that has its majority, or stop the rest for good.

We tried the second: no line began while silent retired nodes were half of any set that a group had wanted. That ended the fault, and five stories of write-offs in `sim/tests/membership` then failed,
such as `a_write_off_waits_for_a_better_copy_that_is_down`. To let a write-off end that wait only moves the same answer behind it, and a group that has lived on through stand-ins has none to make.
The first would be to take only half of all nodes for support. A cluster that had lost most of its nodes would then stop the groups that it still has.

The test is `known_bug_draining_two_missing_machines_that_held_half_a_group_forgets_a_time`. Start one of the two before you drain them, if you can, or else make sure that the sources have not stepped back.
