# One unreadable segment blocked the restore of all earlier times

**Who found it.** An independent reading ([the small objects](small-objects-of-a-backup.md)), which left it open.

**How it showed.** The store failed every read of a backup's last segment, and no earlier time could be restored until that object was deleted.

**The cause.** A restore looks through all later segments for declines that 0.3.0 filed late, and nothing seemed to say when those could no longer come.

**The fix.** A series that 0.5.0 or a later release began has a note `.compared` at time zero. Its cluster had format 28 or above when it began, so no decline since is more than 1 s late. A restore still reads on, but passes over a failure of the store beyond both that beginning and 1 s after its own time.

**The test** is `an_unreadable_segment_blocks_only_the_times_whose_declines_it_may_have`.

**The cost.** Such a restore may go without the comparison with the next audit, as it does when that segment is missing.

**What is left.** A series that an earlier release began is still blocked, as `known_bug_an_unreadable_later_segment…` shows. A backup in a new place ends that.
No fix exists for such a series. In one run the unreadable segment has a decline that 0.3.0 filed late, and that is dated before the time to restore. In the other it has none. Every object that can be read is the same in both, and a restore without that decline would let its resend be paid.
