# Prepares that stayed open after a write-off

**How it showed.** After a write-off under load, some Prepares never ended. Their wallets could not be read, and `audit` and `journal` hung, while `status` called the cluster whole.

**The cause.** The survivor's log had the Begin of an attempt and not its ending, so it asked the participants. They had forgotten the attempt, because the lost leader's
*watermark* had told them that it was over. A participant did not answer for such an attempt.

**A fix that is wrong.** It could answer "never prepared". That ends the wait, but it aborts transfers that were confirmed and that the participant has posted, although every part of them reached a survivor.
The client's retry would then pay the participant's wallet twice. `commit.pml` finds this with `FORGOTTEN_IS_FENCED`.

**The fix.** The owner's question now names the transfer and one of its legs. A participant that has forgotten the attempt looks for that leg in the wallet's history (`leader/recall.rs`).
If it is there, the attempt commits at the same timestamp as before. If the Prepare is still open, the participant gives its stamp. Otherwise the attempt aborts.

A deposed leader can ask the same question when nothing was lost, and the posting may then belong to a later attempt. So the leader commits an entry before it acts on the answer.
A deposed leader cannot do that. `commit.pml` finds the fault without this rule, with `DEPOSED_TRUSTS_HISTORY`.

**The cost.** A `Fence` is 49 bytes longer, and there is a new kind of vote. A participant reads at most 2,048 postings in 10 ms for all such questions, on its lane.
An attempt that had aborted is nowhere in the history, so it ends only when all the wallet's postings since then have been read.

**What is left.** If a participant has lost its own Prepare, the attempt aborts, even if a third group has posted it. `audit --transfers` names that transfer.

**Test.** `attempts_that_their_participants_have_forgotten_end_as_they_did_before`, in `crates/sim/tests/commit`.
