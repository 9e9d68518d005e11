# A way past joining that is open

[Joining](two-time-lines.md) leaves this wrong answer after a step of all sources, and [one after a write-off](drained-tellers.md#what-is-left).
Four others are fixed: [a small step after a restart](small-step-after-a-restart.md), [a forgotten time](time-told-by-two.md), [a file that a quorum missed](file-that-a-quorum-missed.md) and [a brief return to the old line](brief-return.md).

## A frozen machine bears out the one that was left behind
A node hears no master and no peer, so a step forward of 2 s leaves it on the old line. A leader follows the step, and is then frozen with its counter for 2 s, which puts it on the old line too.
If the two reach only each other, and neither hears a master, they tell a time that is 2 s behind. That can last for the holdover.

A new line could wait for the holdover whenever any machine is missing. Every step or restart beside one dead node would then stop all payments for 18 s to a minute.
They also served a stale strong read, until [a majority had to confirm those](two-frozen-machines.md). The wrong order is left, as for two frozen machines.

The order [has since been mended](left-behind-and-borne-out.md). The test of the read is `a_frozen_machine_and_one_that_missed_a_step_serve_no_stale_strong_read`.
