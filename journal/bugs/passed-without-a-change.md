# A survivor that was written off in turn led beside replicas that it had never known

**How it showed.** A survivor was [written off in turn](written-off-in-turn.md), and was later started with its data. In the simulator it led a second group in two cases:

- It had missed every move of its group, and the write-off of it changed no member. No fault of a clock was needed.
- The second write-off had the lower term. The group moved to other nodes, and then [skipped past](terms-that-go-back.md) the survivor's terms.

**The cause.** A log counted as parted if the survivor had written its replica off, or if it ended below the survivor's term. These were neither. Nor did their members say that the survivor was out, since its own were the newer.
So it took their reports for those of harmless stragglers, and as its own sole voter it needed nothing more.

**The fix.** A log has also parted if it has skipped past a takeover that its members know nothing of, those members are the older, and its replica is not one of the survivor's voters (`is_defied` in `engine/src/replica/salvage.rs`).
A voter is left out since it may have the takeover's entries, and only not know that they are committed.
So is a log that ends in the term of another takeover that the survivor knows of. At first it was not, and a learner that had followed a repeated takeover then counted as silent for good.

**What it costs.** Such a survivor waits until its folder is emptied, as the runbook says.

**The tests** are `a_survivor_that_had_missed_every_move_does_not_lead_once_it_is_written_off_in_turn` in `sim/tests/membership/ghosts.rs`, and `nor_does_it_once_the_group_has_moved_to_other_nodes` in `terms.rs`. `a_learner_that_followed_two_takeovers_has_not_parted_from_the_survivor` is in `written_off.rs`. No model has two write-offs that part.
