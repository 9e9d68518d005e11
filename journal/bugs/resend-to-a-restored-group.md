# A restored group paid a resend twice

**Who found it.** A review of the journal.

**How it showed.** Group A pays a wallet of group B, and all of A's disks are put back to before that. A took transfers from its election until it had compared its sums with B, so a resend in that time paid B again.
With 2,000 groups that is up to 250 s, and beside a stopped group it has no end.

**The cause.** To A, the restore is a power cut. Nothing was checked before it began an attempt.

**The fix.** A leader that has followed no other since its process started logs `Restarted`, which notes the next serial of A's log. Before A's first transfer with a leg in B, it asks whether B has posted an attempt from that serial on.
B can tell from the votes that it already keeps. It answers once it has committed an entry and has no such attempt open. A logs the answer, and goes on or stops as for any disagreement.
`models/restart_check.pml` came first. It shows that A must wait for that record to commit: a Prepare's watermark would otherwise give its successor a false alarm.

| other options | why not |
|---|---|
| Wait for the sums. | They need both safe times. One stopped group's open Prepare would stop payments between healthy ones. |
| Reconcile, as after a write-off. | B reads every wallet that has changed since A stopped, which can take minutes. |
| Ask only if no voter has proved its disk. | A restored node that has rejoined once proves its next start. |
| Ask all groups at once. | Four million entries after each power cut, with 2,000 groups. |

**The cost,** reasoned and not measured. After such a restart, the first transfer from A to each other group waits for a round trip, two commits and a retry. From then on each leg in another group costs a lookup in a hash table.
A failover to a replica that was following costs nothing. The records and frames need format 27, so the check begins with `upgrade finalize`.

**On the way.** A question about an owner that B had never heard from left an empty entry, on which B's next pruning panicked. Three of the first 38 seeds found it.

An independent test of this fix then put back two voters while the third was only paused. That one led, had not restarted, and paid twice.
So a replica also begins anew, and ends its tenure, when most voters have restarted with no commit in between (`a_resend_is_not_paid_again_by_a_voter_that_ran_on…`).

**The tests** are in `sim/tests/commit/disagreements.rs`: `a_resend_before_a_restored_groups_first_comparison_is_not_paid_again` and the two after it.

**What is left.** The transfers that most of a group's disks have lost are gone, and the check only keeps them from being posted again.
- Until the sums differ, A serves its old balances, says "nothing" to a lookup of a lost id, and takes transfers that have no leg in B. To wait for every group would let one stopped group stop all after a power cut.
- A loss that no other group had a part in is never seen. A power cut at the moment of the copy leaves the same bytes on every node. The test is `known_bug_a_group_whose_disks_are_put_back_tells_old_balances`.
- A group with no wallet logs no restart, so that a new cluster need not ask. A copy from before its first wallet is caught by the sums alone, and no resend is valid until the wallets are opened again.

## A leader that was paused throughout paid twice
**Who found it.** A reading of the fix above. The simulator then showed it at the first try.

**How it showed.** A's leader is paused. Its successor pays B, and the two other voters are put back. The old leader wakes with the resend in its socket, and sends B a Prepare before it hears of any restart. The restored voters commit that.

**The cause.** B refused only attempts below A's watermark. The first Prepare of a new term still has a watermark in the old one.

**The fix.** B prepares no new attempt from an earlier term than one that it has seen of A. Within the assumptions such a leader is deposed, and its successor fences the attempt. To the models this is a lost message. It needs no format.

**The test** is `a_resend_is_not_paid_again_by_a_leader_that_was_paused_while_the_others_were_restored`.

**The cost.** One comparison for each Prepare. One that a successor's has overtaken is tried again.

## A sole voter's restart passed for a write-off
**Who found it.** An independent test of moves, with one replica to a group. After a restart during a move, the group was read-only until an unrelated node was back, and `backup` began a new series.

**The cause.** A sole voter with a learner skips terms as it starts, since its disk may be old. The ledger took every skip for a loss.

**The fix.** It still skips. With one replica an old disk is beyond the assumptions, and the check above now covers the resend. So the skip counts as a loss only if something points to one:
a peer knows of later members, the host or the masters tell of a restore, or the folder is a copy or has a torn write. The survivor of a write-off reconciles as before.
A gap is also measured from the last attempt's term now, so that 65,536 ordinary elections of a group in use no longer add up to a skip.

**The cost.** A lone replica's volume that is put back during a move, with none of those signs, is now noticed only as it would be at any other time: by the other groups.

**The test** is `a_sole_voters_restart_during_a_move_is_not_taken_for_a_write_off` in `sim/tests/commit/half_applied.rs`.
