# The rule for room kept groups from healing

**How it showed.** A group that had lost a voter stayed with two copies, although a spare had memory for a third. That happened in two ways.

**The causes.** A leader [starts no learner](drain-no-room.md) on a node where the group is over its share. It held a stand-in to that too, although the spare had counted what it holds and agreed.
And a learner that waited for room counted as one that would soon vote, so no stand-in was sought.

**The fix.** A stand-in is started wherever a spare has agreed. A learner that waits for room counts as absent. That costs nothing.

**The tests** are `a_stand_in_is_filled_on_any_spare_that_has_agreed` and `a_move_that_waits_for_room_does_not_keep_a_group_from_healing` in `crates/sim/tests/membership/filling.rs`.
