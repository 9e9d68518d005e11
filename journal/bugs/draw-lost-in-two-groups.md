# Refunds that a write-off had lost did not always count

**Who found it.** An independent test of [the fix for lost legs](lost-legs.md) found the first two cases. The third came from reading the code.

| how it showed | the cause | the fix |
|---|---|---|
| One write-off took a refund from its owner's group and its original's. A fee's group had posted it, and a second full refund was confirmed. Captures did the same. | A participant noted a draw only if one group counted it. It listed nothing for a group with which it shared no transfer. | Each participant notes it, unless it keeps the original or has all of a capture's debits. It always lists its notes, once none of those draws is open. |
| After a restore, a refund that was in no journal could be made again. | A backup did not carry the notes. | `Draws` answers from the note too. A restore gives the original's group the lost draw, and the others their notes for the next backup. |
| A group was resumed while the only one that knew of its lost refund was down. It let a third group refund the same leg. | Only its own draws waited for the silent group. | It reads no original while it awaits any group. |

A note is filed by timestamp and original, and many draws can share a timestamp. So one more tally, `NotedBy`, leads from the draw's identity to its note. The backup's objects have not changed.

**The tests.** `a_refund_that_its_owners_and_its_originals_groups_both_lose_still_counts`, `a_capture_that_only_its_fees_group_has_kept_still_counts`, `a_restore_counts_a_refund_that_its_originals_owner_has_lost` and `another_groups_refund_waits_while_its_originals_group_may_have_lost_one`.

**The cost,** by reasoning. More draws are noted, and each note has one more tally. Both need format 27.
A group that reconciles also waits for other groups' open draws on its originals. If it is resumed early, nobody can draw on them until every group has answered.

**What is left.** Only 16 participants note a draw, since each is sent all of it. If one write-off takes it from all those, from its owner's group and from its original's, it does not count.
For 1,000 legs in 1,000 groups, a note in each would be a million tallies. The test is `known_bug_only_sixteen_groups_note_a_wide_refund`.
