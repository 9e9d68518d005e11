# A sole voter was its own backer

**How it showed.** A group of one replica was moving. Its voter went down and was written off, the learner took over and confirmed a transfer, and the operator had meanwhile called the move off.
The voter was started with its data while the learner was cut off. It waited, `meridian release` let it go on, and there were two groups.

**The cause.** A [release](release-of-the-written-off.md) may pass over a silent node that has a copy if a majority backs the replica. A replica counts itself, and a sole voter is a majority.

**The fix.** A sole voter never counts as backed for a release (`may_be_written_off` in `replica/rejoin.rs`). It has no proved start either, so that was the only such path.

**What it costs.** A sole voter that waits for a silent node which may have a copy needs `release --write-off` of that node. The refusal prints the command.

**The test** is `a_sole_voter_is_not_released_while_its_learner_may_have_taken_over` in `crates/sim/tests/membership/written_off.rs`.
