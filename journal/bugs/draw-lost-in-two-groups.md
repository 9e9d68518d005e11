# A refund that two groups have lost does not count

This bug is open.

**Who found it.** An independent test of [the fix for lost legs](lost-legs.md).

**How it showed.** A payer paid a shop and a fee wallet, in three groups. The shop refunded it all, as the refund's owner. One write-off took that from the payer's and the shop's groups. A second full refund was confirmed, so the fee was refunded twice.

**The cause.** A participant notes a draw only if no group but its owner's counts it (`needs_note`). Here two did, so the group that posted it has nothing to list.

**What a fix needs,** by reading; none has been tried. Third groups must note such draws too, within a limit on the notes' size.
They must also list their notes to a group with which they share no transfer that either owns. Today `first_cursor` ends that listing at once.

**The test.** `known_bug_a_refund_that_its_owners_and_its_originals_groups_both_lose_does_not_count`.
