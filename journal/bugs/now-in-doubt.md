# In doubt, `Now` told a later time than it had waited for

**Found by** a tester on real processes.

**How it showed.** One region had a step that another lacked. Transfers and reads there were up to 14 ms below the `earliest` of an earlier `Now`. A second `Now` hid that, since it made the same mistake.

**The cause.** The gate held `Now` until all regions had passed its stamp. But its answer was read as it left, from its own region's clock.

**The fix.** It tells the time that has passed in the regions that it waited for.

**The cost.** In doubt, its interval is wider by one way to the farthest region. Without a quorum of regions, it is wider by half of the wait.

**The test.** `in_doubt_now_tells_only_a_time_that_all_regions_have_passed`.
