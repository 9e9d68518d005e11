# An aborted transfer that a write-off confirmed

**How it showed.** In a story for the simulator, a participant prepared a payment, but its vote came late. The owner timed the attempt out, and both groups aborted it.
Two of the owner's nodes were then lost and written off. The survivor had the Begin and not the Abort. It confirmed the payment and took the payer's money, and the payee got none.
Nothing that had been confirmed was lost, and yet the money no longer added up.

**The cause.** A participant keeps its vote until the owner's watermark passes the attempt, and that comes only with a later Prepare. It kept "prepared" even after it had aborted the attempt,
since without a write-off only a deposed leader can ask again. The model's write-off lost only Commits.

**The fix.** A participant that logs an Abort marks the attempt as past. If it is asked again, it [answers from its wallet's history](prepares-after-write-off.md).
So the attempt aborts again, unless a later attempt has posted the same transfer.

**The cost.** Each replica looks the attempt up once for each guest that aborts. That was not measured. No frame or format changes.

A participant that has missed the Abort is [another bug](missed-abort.md).

**Tests.** `an_attempt_that_its_participant_has_aborted_does_not_commit_after_a_write_off` is in `crates/sim/tests/commit`. `commit.pml` finds the fault with `VOTE_OUTLIVES_ABORT`.
