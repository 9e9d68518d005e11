# A written-off group stayed read-only beside a stopped one

**Who found it.** A review of the known waits, against the promise that a lost majority stops its group alone.

**How it showed.** Group A is written off while group B has no leader. A took no transfer, even between its own wallets, until B was back or an operator ran `resume --group`.

**The cause.** A [reconciles](../half-applied.md) with every group before it takes any.

**The fix.** Once a group that it awaits has had no leader for 3 s, A logs what that command would. It still refuses transfers with a leg in B, and lookups of unknown ids, so no resend pays twice. Nothing rests on the 3 s.

**The cost.** A caller that uses a lost id again, for other legs, is paid where it would have been told "half applied". That was already so for a lost transfer within A.
A resend of the lost one would then have been told "conflict", which invites a new id. So A records it as half applied when B lists it, and answers with that.

**The tests** are in `sim/tests/commit/half_applied.rs`: `a_written_off_group_takes_transfers_while_an_unrelated_one_is_down` and `a_lost_transfer_is_half_applied_although_its_id_was_used_again_meanwhile`.

**What is left.** An independent test under load found that a healthy group C lists nothing while a transfer of A's, with legs in B and C, stays undecided. At first that kept A read-only too.
A now takes its other transfers, but pays C only once B is back (`known_bug_a_written_off_group_pays_no_group_that_shares…`). C would have to be told which open attempts A still has, and that was not built.
