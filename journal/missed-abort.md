# A write-off posted a transfer twice

**How it showed.** In a story for the simulator, the owner of a payment timed its first attempt out, and the payee's group missed the Abort. The second attempt was confirmed and posted.
Two of the owner's nodes were then lost and written off. The survivor had only the first Begin. That attempt committed too, so the payer paid 9 and the payee got 18.

**The cause.** There were two.
- The participant still had the first attempt open, and repeated its vote. It looked at the wallet's history only if the owner's watermark had passed the attempt, and any older attempt holds that back.
- If it did look, it found the transfer, logged an Abort of the first attempt, and answered at once. When its leader was lost with that Abort, the next leader posted the attempt on the strength of that answer.

**The fix.** A group skips many terms whenever it may have lost entries, so a leader can tell that an attempt is from before a write-off. For such an attempt only
[an answer from history](prepares-after-write-off.md) counts as a vote to commit, and the `Fence` asks for one. The participant gives that answer only once it has committed an entry, and so its Abort.
The transfer then commits in the owner's group at the timestamp that the client was told.

**The cost.** A `Fence` is one byte longer. After a write-off, a release or the restart of a sole voter, an attempt that is still open at a participant ends only when that has read its wallet's postings since the Begin,
at about 200,000 a second. One reading now serves all the attempts on a wallet. Ordinary changes of leader are as before.

**What is left.** If the survivor lacks the first Begin too, or a participant never prepared it, the owner's group has lost the transfer. It is then
[half applied](../docs/runbook.md#half-applied-transfers), and sending it again posts the other groups' legs twice.
That takes the loss of committed entries with a majority of the owner's disks, which is outside [the assumptions](../docs/promises.md#what-is-assumed). `known_bug_a_transfer_that_was_written_off_is_posted_again_by_a_resend` shows it.
To the owner the resend is a new transfer. Only the owner keeps an index of outcomes, so a participant would have to read its wallet's whole history for every later transfer of that group. That was not built.

**The tests** are `an_attempt_whose_abort_was_missed_is_not_posted_beside_its_successor` and the one after it, in `crates/sim/tests/commit/missed_aborts.rs`. `commit.pml` finds the two faults with `OPEN_IGNORES_HISTORY` and `ANSWER_PRECEDES_ABORT`.
