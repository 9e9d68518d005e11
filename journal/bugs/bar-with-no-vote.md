# A node that got no vote stayed below its bar for good

**How it showed.** In seed 3888 a node came back on an old disk, and refused as `Behind` from then on. The only nodes that still served were on its own machine. The other machines had new disks, so they waited for it, and all payments stopped.

**The cause.** A start that does not know how far its line had come waits for 1.4 s beyond the proof. One machine that serves keeps that rising, since any other makes proofs of its readings, joined or not.
Only a vote limited the wait, and a vote must come from another machine that serves. It is [the same trap](lane-below-a-rising-bar.md) as between two lanes, which more pings had covered.

**The fix.** The limit of the first vote now holds with no vote: a lane that waits with no proof ahead of its clock does so for at most 2.8 s beyond the proof that it had then (`limit_wait` in `engine/src/lane/past.rs`).
Nothing rested on that voter, which may be blind. A proof that comes within the first 1.4 s still counts in full, and one that is ahead of the clock lifts the limit. A later one could always have come after the wait.

**What it costs.** Nothing. `models/step.pml` has the rule, and holds.

**The test** is `a_node_that_gets_no_vote_is_not_kept_below_its_bar_by_rising_proofs` in `sim/tests/clocks/joining.rs`.
