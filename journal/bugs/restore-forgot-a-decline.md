# A restore lacked a decline, and its retry was paid

**Found by** an independent test of the backup.

**How it showed.** A transfer was declined at D, and the feed had it up to 99 ms later. A restore to a time in between lacked it. No fault was needed.

**The cause.** The reader cut by the place in the feed. Nothing bounded how far that is above a decline's timestamp, so a backup could not know that its own end was whole.

**The fix.** A decline is filed at most 1 s late. A segment is cut only once the feed is 1 s past it, and carries the later declines that are dated within it.
A restore applies those, and any in later segments. [The options](../exact-restores.md#declines) are in the journal.

**The cost,** reasoned and not measured. The backup is 1 s further behind, and a restore reads the series to its end. A debit that was last short over 1 s ago waits for a newer such moment.
Nothing can add a decline that came just after the end of a backup by 0.3.0. Until format 27 is final, a vote that takes over 1 s can still put one past the end.

**The tests** are `a_decline_is_restored_from_its_timestamp_on_although_the_feed_has_it_later` on real processes, the first two in `backup/tests/faults/exact.rs`, and `sim/tests/commit/late_decline.rs`. Seeds of the simulator check the bound too.
