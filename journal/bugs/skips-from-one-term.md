# Two write-offs that skipped from one term passed for one history

**How it showed.** In the simulator the sources stepped back below an earlier write-off. Two voters of three were written off, and the survivor went down before it had removed them.
It was written off in turn, and the two confirmed a transfer. When it was started with its data they elected it, in about a third of the seeds. It could commit nothing, so the group stood still until its folder was emptied. No wrong answer was seen.

**The cause.** A write-off skips to a term that is counted from the time, plus a random number below 2^16. With the time below the last term, both write-offs counted from that term, and so mostly landed within 2^15 of each other.
Neither side had changed the members, so only the terms could show that their logs had [parted](written-off-in-turn.md). Terms that near pass for one history.

**The fix.** While the terms are over a second ahead of the time, the random number is below 2^32 (`skip_past` in `engine/src/replica/salvage.rs`). Two such write-offs now land that near about once in 65,000.

**The cost.** Each such skip can keep the terms ahead of the time for 72 minutes longer. Meanwhile a later write-off need not have the higher term, and the group must then [skip again](terms-that-go-back.md) before it can pay into others.
Until it could do that, the number was below 2^24, which failed once in 250. `a_skip_by_chance_does_not_outrun_the_next_write_off` in `sim/tests/membership/terms.rs` shows the need.

**The simulator's oracle was wrong here too.** It took a write-off of one voter in three to excuse nothing, although an earlier write-off had left that voter to commit alone. It now excuses a write-off that names all the voters that are left.
The earlier ones that are running with their data then count again, so that a leader must have their commits. Without that it would excuse any leader.

**The test** is `a_survivor_that_skipped_from_the_same_term_does_not_depose_those_that_went_on` in `sim/tests/membership/written_off.rs`. It is also told without the fix.
`a_write_off_to_a_term_nearby_is_not_taken_for_catching_up` is told only without it, since it needs terms that are near.
