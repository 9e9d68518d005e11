# The backup stood still while the archive's store was away

**Who found it.** An independent test of [the fixes to the backup](../exact-restores.md), which had caused it.

**How it showed.** One old hold had been archived. With the archive's store down, `backup --follow` copied nothing, while payments went on.

**The cause.** On each connection the writer looked for each group's last leg that moved no money, however old.

**The fix.** It does not look for a leg if its group has an event over a second later, which it looks for anyway. That costs nothing.

A group that had been idle until its last event was archived did the same. So a book's base now repeats the last decisions that have left, which costs it one block.
It repeats the postings of its newest timestamp too, since a group's last entry may be a leg of another group's hold. That costs one more pass over the postings of each run that leaves.

The test of that failed by chance, when two groups' last events fell within 10 ms. Those are looked for in one feed, which also reads what lies between them.
If that feed fails, each is now looked for in its own group's. `last_events_that_lie_close_together…` sets that scene for certain. It costs one deadline on each connection while the store is away.

**The tests** are `an_old_leg_is_not_looked_for_once_its_group_has_later_events`, `the_last_decision_needs_no_store`, `the_last_postings_need_no_store`, `the_backup_of_idle_groups_needs_no_archive` and `the_backup_needs_no_archive_for_an_idle_groups_last_hold`.

## A hold that only credits follow
The store was still needed for such a leg if its group had later entries, but no event of its own over a second later. To pass over the leg would miss a lost hold, and a later credit is no proof, since its Prepare may be earlier in the log.

A wallet's holds never leave the disk. So if the posting cannot be read, the writer lists them just before the leg's timestamp and at it, and takes a change as proof. A hold's credit changes nothing, and is no longer looked for.
That costs one deadline on each connection while the store is away. The tests are the two `the_backup_needs_no_archive_…only_credits_follow`.

**What is left.** A plain transfer's leg of zero changes no hold, so `known_bug_the_backup_needs_the_archive_for_a_leg_of_zero…` remains. The store is also needed if only 0.3.0 has archived a group's last entry.
