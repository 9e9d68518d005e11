# A refund or capture whose leg was posted late counted twice

**Who found it.** An independent test of write-offs, on real processes.

**How it showed.** A refund of 6 out of 9 lost one participant's leg in a write-off, and a late copy of its Prepare posted it again. The remaining 3 was then declined for good, in a restored cluster or after a write-off of the owner's group. Captures did the same.

**The cause.** The participant files its [note of the draw](draw-lost-in-two-groups.md) under the late timestamp. Draws were told apart by timestamp, so the note passed for a second draw, which the original's group had lost.

| where | the fix |
|---|---|
| A restore | It remembers each draw that it has counted without some legs. Later legs do not count again if they have the same identity, original and amounts, and none of the same wallets. Every group is told of missing legs, since any may keep the original. |
| A write-off | The participant lists the note under the timestamp at which the draw was confirmed. It logged that when it found its leg lost. The original's group then counts the draw once, whether or not it has lost it too. |

To leave late notes out would be simpler. But such a note may be all that is left of its draw, and refunds could then exceed their original.

**What is left,** by reading. In doubt a note counts as before, so possibly twice. That is so if two draws on one original were noted at the same late timestamp, or if the owner's group was written off before it had told the participant of the lost leg.

**That was reproduced later,** with a payer's group that could not reach the refund's owner between its late posting and the write-off of the original's group. The last 3 of 9 were declined.
But the group knows the true timestamp as it posts, since the owner's Commit has it. So from format 28 it logs that with the note (`NotedLate`), and lists the note by the record. The amounts are in it too, so two draws at one timestamp come apart.
The search above remains for notes of 0.4.0. The test is `a_late_note_counts_once_although_its_group_has_yet_to_reconcile`. No test makes two draws share a timestamp.
Since then a group [prepares nothing for an owner that it awaits](captures-lost-in-turn.md#a-disk-that-returns), so that scene no longer leads to a late posting either.

**A note of 0.4.0 still counted twice** in that scene, if the upgrade came just before the second write-off. The simulator's 0.4.0 lacks both of those rules, and showed it.
So a group now lists no notes while the owner of such a late posting has yet to list its transfers, which give the true timestamp. To wait until it has reconciled with that owner could deadlock, since that needs the owner's notes too.
The asker stays read-only for as long, also if the owner is down. `a_late_note_of_release_0_4_counts_once…` is the test that was expected to fail.

**The cost** of the first fix. No format or frame has changed. A page of notes takes a pass over the group's late postings, and a late note takes one over its lost legs.

**The tests.** `a_restore_counts_a_refund_once_although_its_leg_was_posted_late` and `a_draw_that_was_posted_late_counts_once_after_a_write_off_of_its_owners_group` failed before. `a_draw_that_only_its_late_posting_has_kept_still_counts` guards against counting too little.
