# A write-off that cost a whole group

**How it showed.** A *rider* is a debit that spends a credit which is not yet decided. One group had a credit and its rider prepared, and both were confirmed.
Two nodes were then lost and written off. The credit's owner had no record of it left, and called it aborted. The rider's owner called the rider committed.
The last copy of the group in between found that "a rider commits without its credits", and went into quarantine. It did so again at every start, so all its wallets were lost.

**The cause.** A participant posted whatever an owner called committed. The ledger's checks take any contradiction for a fault of the replica, but this one came from another group.
There was a second way to the same end. A participant that had lost a Prepare could make it again from a late frame, with a stamp above the commit.

**The fix.** A participant now works out when it may post before it does so (`Leader::posting_time`).
- If a credit that the rider spends has aborted, the group logs an Abort and leaves its legs out.
- If the commit is below its stamp, it posts at that stamp.

It counts each case (`legs_left_out`, `legs_posted_late`) and says so in the node's log.

**What that means for a rider that was confirmed.** It stays confirmed: its owner has the outcome, a retry gets it, and the other groups keep their legs.
Only the legs in this group are missing. To post them would overdraw a wallet in the past, since the money that they spent is gone.
Nor can the group put the credit back. Its owner has forgotten it, so a retry would pay it twice. The rider is therefore one of the transfers that a write-off leaves half applied.

**Naming them.** `audit` could not. If a group loses a credit and the debit that passed it on, the totals add up and every balance matches the journal.
`audit --transfers` compares each leg in the journal with its posting, and names every transfer for which they differ. The [runbook](../../docs/runbook.md#half-applied-transfers) says what to do then.

**The cost.** Payments pay nothing. The new audit reads one statement for each wallet, twice if it finds anything, and keeps 8 bytes for each wallet.

**What is left.** A former leader may have posted a commit ahead of its log, which its group then aborts after a write-off. That replica goes into quarantine and is refilled.
The replica that logged the Abort is sound. Only if that one is lost too, in a second disaster before the refill, is no sound copy left.

**Tests.** `a_last_copy_outlives_a_rider_whose_credit_was_written_off` and `a_last_copy_outlives_a_commit_below_a_prepare_that_it_made_again` are in `crates/sim/tests/commit`.
`crates/cli/tests/cluster/half_applied.rs` tests the audit on real processes. `ride.pml` with `OBEYS_ANY_COMMIT` finds the overdraft.
