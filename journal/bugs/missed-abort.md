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

**What was left,** until [reconciling](../half-applied.md). If the survivor lacks the first Begin too, or a participant never prepared it, the owner's group has lost the transfer. It is then
[half applied](../../docs/runbook.md#half-applied-transfers), and sending it again posts the other groups' legs twice.
That takes the loss of committed entries with a majority of the owner's disks, which is outside [the assumptions](../../docs/promises.md#what-is-assumed). `known_bug_a_transfer_that_was_written_off_is_posted_again_by_a_resend` shows it.

**No rule in the owner's group can stop that.** Take two runs in which the survivor misses one payment. In the first its id is X, and in the second Y, with the same legs. After the write-off, X is sent.
That is a resend in the first run, and a new payment in the second. But the survivor has the same disk and gets the same request, since an id is the client's choice and carries no time.
The participant has forgotten the attempt, so its vote is the same too. The runs differ only in the id on one posting in the participant's book. That leaves these cures, of which none was built:

| cure | what it would cost |
|---|---|
| The owner refuses each identity that it does not know, if it has a leg in another group. | That is every new payment to another group, and for ever, since a resend may come at any time. A refusal that ends only puts the bug off. |
| Ids carry the time when they were first sent. | A new API, which trusts the clients' clocks. An id could no longer be derived from an order. |
| A participant looks for the identity before each vote. | It has no index of other owners' identities, so it must keep one, or read the wallet's postings from the lost period before every later vote for that group. The period must be kept for ever, and sent in each Prepare. |

The last would work, and is a change of the commit protocol and of the books. It would stop the second posting, but could not give the transfer its outcome back. To confirm it at its first timestamp would change snapshots
that have been read since, and the payer may have spent the money. To reject it would contradict the confirmation. So it could only be refused for ever, and the wallets would still need the operator, to whom `audit --transfers` names it now.

**The tests** are `an_attempt_whose_abort_was_missed_is_not_posted_beside_its_successor` and the one after it, in `crates/sim/tests/commit/missed_aborts.rs`. `commit.pml` finds the two faults with `OPEN_IGNORES_HISTORY` and `ANSWER_PRECEDES_ABORT`.
