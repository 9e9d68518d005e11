# `backup status` named a time that could not be restored

**Who found it.** An independent reading of 0.5.0.

**How it showed.** After a writer had given a series up, `status` gave its last segment's time until the next series was complete, and `--max-age` passed. A restore of that time was refused.

**The cause.** It ignored the series' `.end`.

**The fix.** Each time that it prints, and the age, stop at that note.

**The test** is the end of `a_host_refuses_the_times_that_a_local_restore_refuses…`.

**The cost.** None.
