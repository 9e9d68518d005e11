# The check of erasures objected to a dropped tail

**How it showed.** One seed on slow links said that a sound copy was destroyed. A former leader had been vouched for, and had [dropped its tail](two-futures-of-a-term.md). It then installed a checkpoint from within that tail.

**The cause** was in the check. The dropped entries stay on disk until something replaces them, and they had been committed meanwhile. But a vouch says that a majority of the others has them, and in that seed it did. Nothing was lost.
A tail that is dropped without a vouch [could be lost](forgotten-tail.md).

**The fix.** If all that an install destroys is the replica's own tail, the check asks only that a majority of others has it. It asked that before, and also that the replica had been removed.

**It was then too lax in two ways.** It counted learners and removed replicas among those others. And it never looked at a tail that was dropped in memory or replaced by an append, so a wrong drop showed only if another disk then went bad.
Now a majority of other *voters* must have the entries, at the moment when the replica forgets them (`forgets` in `sim/src/world/watch.rs`). A group that has lost its majority to a write-off is excused.
So is the one copy of a node that has been put back, which counts as a bad disk anyway. In seed 294 such a node came back with 55 entries, of 193 that it had committed with one other voter, and rightly dropped the last.
Every drop is judged, also a second one in the same start, or one that an append follows in the same turn.
With the [old rule](forgotten-tail.md) planted, ten stories fail at that check.

**The test** is `a_leader_that_is_vouched_for_may_install_a_copy_from_within_its_tail` in `crates/sim/tests/membership/second_futures.rs`.
