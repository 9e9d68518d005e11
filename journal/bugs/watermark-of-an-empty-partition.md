# A partition without groups sent a watermark from the future

**Who found it.** A tester.

**How it showed.** With 12 groups, partition 15 of 16 sent a watermark 5 s ahead after its node's clock had jumped. A caller that kept it as `seen` had its payments refused.

**The cause.** A round's time came from the node's own clock, and only the groups checked it.

**The fix.** A partition without groups takes each round's time from `Now`, which has a witness.

**The tests.** `a_partition_without_groups_has_no_watermark_ahead_of_true_time`. Its first form passed without the fix, since it jumped by 20 s and read each watermark only after its feed had ended. It now jumps by 5 s and checks each as it comes.

**The cost.** One `Now` for each round of such a feed, about six a second.
