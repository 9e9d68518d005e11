# A survivor ignored a leader that it had yet to remove

This is not mended, and no mend was tried.

**How it showed.** In seed 16394161 a group of five never became whole. It had a leader and four voters in step, but the fifth stayed at entry 84 of 125. No answer was wrong.

**The cause,** from the trace and the source. That fifth was the survivor of a write-off of three voters. It had removed two of them, and was cut off before its removal of the third was committed. Another replica led briefly, and then the third was elected.
The survivor still lists that one among the written-off, so it drops its messages, and never gives up its takeover (`engine/src/replica/salvage.rs`).

**The way out** should be to restart the survivor, or to let another voter lead. Neither was tried.

**The test** is `known_bug_a_survivor_ignores_a_leader_that_it_had_yet_to_remove` in `sim/tests/membership/written_off.rs`. The third voter must have kept its mark: after a reboot it waits for the survivor, and never stands.
