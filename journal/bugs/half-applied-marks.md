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

## A transfer that was whole again

A mark was the final answer. So a transfer was still called half applied after its leg had been posted late, or had come back with a written-off disk that was the next survivor. An operator who then repaired it would pay twice.

Now the mark only says that the legs are in doubt. For each resend or lookup, the owner's leader asks every group that has a leg (`leader/marked.rs`, `models/marked.pml`). Each commits an entry, and looks in its book.
One that lacks a leg makes the answer "half applied", and it takes all of them to make it "confirmed". A group logs where it posts legs late, so that it need not search a wallet's history. A restore rebuilds that list.

| option | why not |
|---|---|
| Log that the mark is withdrawn | A second write-off can take a late leg again, and reconciling would not list a transfer that is older than the loss. It would stay confirmed. |
| Refuse late copies of a lost Prepare | It throws away a confirmed leg, and does nothing for a disk that returns. |
| Answer by the mark while a group is silent | A whole transfer would again be called half applied. |

**The tests.** Each failed before:
- `a_transfer_is_half_applied_only_until_its_lost_leg_is_posted_late`
- `a_late_leg_that_is_lost_in_its_turn_leaves_its_transfer_half_applied`
- `a_transfer_is_whole_again_once_a_written_off_disk_has_brought_its_leg_back`

On real processes too, a resend said "half applied" after the first write-off, and "confirmed" once the old disk had survived a second.
A restore of late legs has `a_restored_transfer_is_confirmed_only_if_its_lost_leg_was_posted_late`. Its backup is written from a made-up history, and the restore and the new cluster are real.

**The cost,** by reasoning. A request about a marked transfer takes a round trip and an entry in each of its other groups, and no follower answers it.
While one of those groups is down and no other lacks a leg, it ends `unknown`.
Format 27 has two more messages, one more record, and 32 bytes of the checkpoint for each late posting, or after a restore for each transfer that is in no journal.

**What is left.** `status` counts marks, whether or not their legs are back. A hold's debit [is no longer posted late](voided-hold-came-back.md).
A leg that was posted late under format 26 was not found, and the whole transfer was called half applied. [A search](../repairs-of-old-data.md) now finds it.
The test of the cost is `known_bug_a_resend_of_a_marked_transfer_waits_for_a_stopped_group`.
No rule in the owner's group ends that wait. In one run the stopped group had posted the leg late, and in the other it had not. It tells nobody, since a second write-off could take the leg again, so the owner has the same log in both.
If it did tell, it could still stop between the posting and the telling. "Half applied" would make an operator pay twice in the first run, and "confirmed" is false in the second.
