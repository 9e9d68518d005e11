# The backup stood still while the archive's store was away

**Who found it.** An independent test of [the fixes to the backup](../exact-restores.md), which had caused it.

**How it showed.** One old hold had been archived. With the archive's store down, `backup --follow` copied nothing, while payments went on.

**The cause.** On each connection the writer looked for each group's last leg that moved no money, however old.

**The fix.** It does not look for a leg if its group has an event over a second later, which it looks for anyway. That costs nothing.

A group that had been idle until its last event was archived did the same. So a book's base now repeats the last decisions that have left, which costs it one block.

**The tests** are `an_old_leg_is_not_looked_for_once_its_group_has_later_events`, `the_last_decision_needs_no_store` and `the_backup_of_idle_groups_needs_no_archive`.

**What is left.** The store is still needed if the last thing in an idle group is an archived leg of another group's hold, or if only 0.3.0 has archived that group's decisions.
Passing over a leg that cannot be read would miss a lost hold. The test is `known_bug_the_backup_needs_the_archive_for_an_idle_groups_last_hold`.
