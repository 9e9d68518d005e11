# A sole voter erased a transfer that it had confirmed

**Who found it.** An independent test of recovery, on real processes. Four seeds had shown its first half, and [were taken for harmless](../last-seeds-of-0.3.0.md).

**How it showed.** A write-off left one voter and two learners. The voter was elected, sent a learner some entries, and was killed before its vote was synced. It then led the same term again and confirmed a transfer.
The learner's entries now differed from its own, so it took itself for a restored machine, started again, and dropped the transfer.

## It led a term twice
Seeds 94023973, 94043418, 94155458 and 94185882, traced with 0.3.0, all have a crash in the turn of that election. There were two mistakes.

- Raft elects a sole voter inside `campaign`, and a leader's messages leave before its writes. **It is now a candidate until its vote is synced.** To hold back only Raft's messages was not enough, since other groups know attempts by their term too.
  A late order to take over had the same effect, and a sole voter now ignores it.
- The state that the install saves still counts the old voters, so the next start was proved, and one voter of one "backed" itself. That skipped no terms and asked nobody, not even whether it had been written off meanwhile. **A backer is now always another replica.**

**The other ends of a recovery.** There are seven. The one for `trust_disks` skipped no terms either. The four in which a replica judges for itself now all go through `recover_unaided`, which has the common guards.
The other three take a leader's word or a write-off's, and each of those brings its own term. One pure function over all the evidence was not built: it would work out the search and the census at every answer, for replicas that need neither.

## A suspicion dropped a commit
After a fork, a start dropped all that it had logged as leader above its saved commit index. That index lags, the exception for a sole voter went by the checkpoint's members, and the record of a fork is for the whole node.

**Now nothing is dropped at the start.** An entry goes only when a later leader has another in its place, or every other voter is known not to have had it (`own_tail.rs`, `models/own_tail.pml`). The decision is a pure function, tested over all cases of three and five voters.
So the record can stay one for the node: in a group that has not forked, it finds nothing to drop that was committed. A sole voter no longer suspects itself for a learner's entries.

**The tests.** `replica/tests/sole_voter.rs` and `own_tail.rs` in `replication`, and `sole_voters.rs` in `sim/tests/membership`. Each failed before the fix.

**The cost,** reasoned and not measured. A sole voter's election takes one more sync, also in groups of one replica.
After a restore that no host reported, a second entry which no peer contradicts now stays if a peer has rebooted too. If one voter has it and another contradicts it, and neither leads, the group waits for a write-off where it used to pick a side.
