# A restored leader called a confirmed transfer aborted

**How it showed.** A leader confirmed a transfer to another group, whose leader missed the outcome. The first one's machine was then put back to a snapshot from before the transfer.
The other group asked what had become of the attempt, and was told that it was aborted. The payer was debited, and the payee never credited.

**The cause.** A leader that knows nothing of an attempt of its own term presumes that it was aborted, and says so without its log. Until its clock notices the restore, only its replicas
[refused frames from the future](snapshot-then-restart.md).

**The fix.** A lane also drops each inquiry and each vote in such a frame. A vote could likewise make it confirm an attempt that it had aborted in the undone time.
For that, every frame of a lane whose clock refuses now begins with the time that it reckons. Before, only the messages between replicas had it, and one that overflowed into a new frame had none.

**What it costs.** Nine bytes in each such frame. A transfer between two leaders whose clocks are over 100 ms apart waits until one of them has lost its lead, which takes about a second.

**The test** is `a_restored_leader_does_not_call_an_attempt_aborted_that_it_has_forgotten` in `sim/tests/membership/second_futures.rs`. No test shows the case of a vote.
