# A voter that a write-off had freed showed the same wait

This is open. Nothing is lost, and the same write-off ends the wait.

**How it shows.** In seed 16004167 a voter said that it had acted on a write-off, and its role and the nodes that it waited for were as before. The simulator objects to that, since `release` [once said so falsely](../aimed-faults.md#what-it-found-in-the-new-design).

**The cause.** Here it is true. The voter's bar was the lost leader's log, and the write-off lowered it to the best that is left, which was a learner's. So it may now vote for that learner.
But `waiting_for` in `engine/src/replica/rejoin.rs` names the lost until some *voter* has reached the bar, and no status shows the bar.
`release --write-off` tells the learner too, and counts a group as released only once it has a leader. With that one check switched off, the seed passes.

**Why it was left.** To name nobody once a learner has reached the bar would also hide the wait before any write-off, and a replica that waits for nobody is not released. To say that the word was refused would be untrue.
A status that showed the bar would let the check tell the two cases apart.

**The tests** are `known_bug_a_voter_that_a_write_off_frees_for_a_learner_shows_the_same_wait` and `the_learner_takes_over_from_there_with_that_vote` in `sim/tests/membership/written_off.rs`.
