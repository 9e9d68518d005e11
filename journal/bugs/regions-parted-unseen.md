# Regions whose sources parted unseen misordered transfers

**Found by** reviews of the clock's assumptions, and listed as a known issue until an outside check refused that.

**How it showed.** One region smeared a leap second, or missed a step while it had no sources. A transfer there was then below one that another region had just confirmed.

**The cause.** Commit-wait asked only the region's own clocks, and trusted the sources for the rest.

**The fix.** A transfer or strong read [waits for all regions' clocks](../waiting-for-far-clocks.md), which has the costs and what remains.

**The tests.** `nothing_is_below_a_transfer_or_a_strong_read_of_a_region_that_is_ahead`, `seeds_whose_regions_part_unseen_misorder_no_transfer`, and `sim/src/timekeeping/far.rs`.
