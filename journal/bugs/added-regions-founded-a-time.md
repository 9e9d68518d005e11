# Two added regions began a time of their own

**Found by** an outside check of 0.5.0.

**How it showed.** Two regions were added, a leap second passed, and their hosts started while they could not reach the first region. They kept a time that was a second behind for good. Six nodes of nine refused, and once cut off, one told a `Now` 990 ms below a confirmed transfer.

**The cause.** Masters that had never served began the time once they heard any other region, even one that had never served either. Founding regions that start late had the same flaw.

**The fix.** The first time needs a quorum of every region, as a restart does. If any region has served, a master of that quorum says so.
We first meant to let only the founding regions begin, or a majority of them. But two majorities share a region that may have answered the first and never served itself.

**The cost.** A new cluster whose region is absent waits for it, or for `master --release`. Its nodes' census already waited for that region's masters.

**The test.** `new_regions_that_hear_only_each_other_begin_no_time`, in `sim/src/timekeeping/one_time_line.rs`. `models/founding.pml` has the rule.
