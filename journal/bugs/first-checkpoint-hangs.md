# A leader whose first checkpoint hung blocked a move

**How it showed.** A leader's checkpoints hung while its log worked. A young group was to move, and its new replica stayed empty.

**The cause.** A new replica begins with a checkpoint, and only a leader that has one can offer it. A slow checkpoint made a lane sick only with a large backlog, which a quiet group never has.

**The fix.** A store also counts as stalled if a group has a learner, and its first checkpoint has taken over a second. If its peers are much quicker, the lane is then sick, and hands over its groups.

**What it costs.** Such a lane hands over all its groups, not only that one.

**The test** is `a_leader_that_cannot_save_its_first_checkpoint_does_not_block_a_move` in `crates/sim/tests/membership/operator.rs`.
