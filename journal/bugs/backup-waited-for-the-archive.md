# The backup stood still while the archive's store was away

**Who found it.** An independent test of [the fixes to the backup](../exact-restores.md), which had caused it.

**How it showed.** One old hold had been archived. With the archive's store down, `backup --follow` copied nothing, while payments went on.

**The cause.** On each connection the writer looked for each group's last leg that moved no money, however old.

**The fix.** It does not look for a leg if its group has an event over a second later, which it looks for anyway. That costs nothing.

**What is left.** By reading, a group that has been idle for so long that its last event is archived still does the same.

**The test** is `an_old_leg_is_not_looked_for_once_its_group_has_later_events` in `backup/tests/faults/exact.rs`.
