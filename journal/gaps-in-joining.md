# Two ways past joining, both open

[Joining](two-time-lines.md) leaves two wrong answers after a step of all sources. Each has a test in `sim/tests/clocks/known_bugs.rs` that is expected to fail.
Three others are fixed: [a small step after a restart](small-step-after-a-restart.md), [a forgotten time](time-told-by-two.md) and [a brief return to the old line](brief-return.md).

## A frozen machine bears out the one that was left behind
A node hears no master and no peer, so a step forward of 2 s leaves it on the old line. A leader follows the step, and is then frozen with its counter for 2 s, which puts it on the old line too.
If the two reach only each other, and neither hears a master, they serve a strong read that misses a confirmed transfer. That can last for the holdover.

A new line could wait for the holdover whenever any machine is missing. Every step or restart beside one dead node would then stop all payments for 18 s to a minute.
Strong reads that a group's majority confirms would end the stale read, as for two frozen machines, but not a wrong order of `Now`.

The test is `known_bug_a_frozen_machine_bears_out_one_that_missed_a_step`.

## A time that only a retired node and a missing one told is forgotten
This is [the forgotten time](time-told-by-two.md), when one of the two that go on is retired and still runs. No transfer is concerned unless the retired nodes still hold a group.

A retired node counts as support, although no new line waits for it. Without that, a cluster whose nodes are all being replaced would stop until their successors were started.
The cluster file does not say whether a retired node still holds a group. A fix needs each node to say so for all its lanes: only one that does would be support, and a new line would wait until most of each group's wanted nodes were voters.
Stopping a node once it is drained avoids the bug.

The test is `known_bug_a_time_that_only_a_retired_node_and_a_missing_one_told_is_forgotten`.
