# An overloaded lane stopped lending while it was still late

**How it showed.** Once strong reads [took an entry](two-frozen-machines.md), `a_lane_that_is_late_by_its_load_lends_as_much_as_it_must_and_no_more` in `crates/sim/tests/sick_node.rs` failed.
A slow machine lent two groups where it needed to lend three, and its queue took six seconds to drain.

**The cause.** It lent only to a follower with at most two thirds of its load. But load is a poor guide to room, since it leaps when the batching period shortens.
After two groups the follower's went from 89% of a core to 121%, against the slow machine's 145%. That follower still answered within a millisecond.

**The fix.** Lending still begins only between unequal loads. Once it has begun, it is enough that the follower's answers are under 10 ms late (`finds_room_at` in `lane/health.rs`).

**What it costs.** It lends for as long as it is late, so also while its queue drains: five handovers in that test, where three would do.

**The test** is unchanged. With three seeds the p99 is back at 10 ms three seconds after the fault, where the test allows six.
