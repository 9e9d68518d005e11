# What a write-off left half applied was told wrongly

**Who found it.** Independent tests of [the fix for lost legs](lost-legs.md). The first two cases began as leads from reading.

| how it showed | the cause | the fix |
|---|---|---|
| A payee's group lost a transfer, and later the owner's group was written off too. "Half applied" turned back into "confirmed". | Only the owner kept the mark, and its survivor lacked that. | The group that has lost a leg keeps the transfer's position, and lists it whenever the owner reconciles. |
| A very late copy of a lost refund's Prepare reached its original's group. A refund of the rest was then declined. | The copy was posted, so the refund counted both as lost and as drawn. | That group prepares no draw that is stamped at or below a lost one. |
| A hold that had lost only its payee's leg was called half applied, although it could be captured. | Any missing leg counted, and that one moves nothing. | Only legs that change a wallet count, in a restore too. |
| A restore put a lost hold's owner and its payer in one group. The payer's void found no such hold, and the money stayed held. | A group that had lost a hold was taken to reserve nothing for it. | It looks. |

**The tests,** in that order:
- `transfers_stay_half_applied_after_a_write_off_of_their_owners_group_too`
- `a_late_copy_of_a_lost_refunds_prepare_does_not_make_it_count_twice`
- `a_hold_that_has_lost_only_its_payees_empty_leg_stays_confirmed`
- `a_held_wallet_can_void_a_lost_hold_once_a_restore_has_joined_their_groups`

**The cost.** Each lost leg takes 36 bytes of its group's checkpoints for good, and about 50 of memory. Format 27 has one more record, and a longer page for reconciling.

**What is left.** A mark is final, and is never withdrawn. So it stays if the leg is posted late, or comes back with a written-off disk that is the next survivor. `audit --transfers` shows what is posted.
The test is `known_bug_a_transfer_whose_lost_leg_comes_back_stays_half_applied`. No fix has been tried.
