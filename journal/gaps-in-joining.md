# Two ways past joining, both open

[Joining](two-time-lines.md) leaves two wrong answers after a step of all sources. Each has a test in `sim/tests/clocks/known_bugs.rs` that is expected to fail.
Three others are fixed: [a small step after a restart](small-step-after-a-restart.md), [a forgotten time](time-told-by-two.md) and [a brief return to the old line](brief-return.md).

## A frozen machine bears out the one that was left behind
A node hears no master and no peer, so a step forward of 2 s leaves it on the old line. A leader follows the step, and is then frozen with its counter for 2 s, which puts it on the old line too.
If the two reach only each other, and neither hears a master, they tell a time that is 2 s behind. That can last for the holdover.

A new line could wait for the holdover whenever any machine is missing. Every step or restart beside one dead node would then stop all payments for 18 s to a minute.
They also served a stale strong read, until [a majority had to confirm those](two-frozen-machines.md). The wrong order is left, as for two frozen machines.

The test of the read is `a_frozen_machine_and_one_that_missed_a_step_serve_no_stale_strong_read`.

## A quorum that has missed a new cluster file forgets a time
This is [the forgotten time](time-told-by-two.md), when a newer file has moved a group to the two machines that go on. By that file they are their own support.
If none of the others has heard of it, they are a quorum by theirs. They may then begin a line below what the two said, after a step back of more than their wait.

A command changes the file only with a majority of the nodes, which in one region shares a node with every quorum. So it takes a file that was copied by hand, or regions of very different sizes.
The other direction is fixed, since a newer file holds all earlier places. For this one, a new place would count as support only once the old quorums were known to have the file, which no node records.

The test is `known_bug_a_quorum_that_missed_a_new_cluster_file_forgets_a_time`.
