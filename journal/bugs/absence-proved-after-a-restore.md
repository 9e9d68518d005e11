# A receipt proved that a confirmed payment was absent

**Who found it.** An outside check of 0.5.0.

**How it showed.** The ledger's time was 40 s ahead of its sources. A payment was confirmed, and a restore lost it. The new cluster's seals then proved that nothing was confirmed at that payment's timestamp.

**The cause.** The first seal after a restore ended its doubt at the new cluster's present, which was below times that the old one had used.

**The fix.** The backup's head keeps how far the ledger's present was ahead of its writer's host. A restore copies that to `[restored]`, and the first seal's doubt lasts so much longer. For an older head, the difference between its last timestamp and the time of its writing stands in. That alone would not do for new ones: a long copy is written long after its last timestamp.

Starting the new cluster above the old one's time would also mend it. But that cannot be taken back, and a restore is the one way out of a time that was raised by mistake.

A tester then restored the new cluster again before its first seal, and the lead was gone. So a backup starts from the lead in its own cluster's `[restored]`.

Another tester put the writer's host as far ahead as the ledger, so that no lead showed. Now `[restored]` keeps the backup's last timestamp, below which no absence is proved by any clock.
The store's own time first counted as a second host. But a copy whose files are dated years back would then have put the doubt years ahead, for good.

**The tests.** `no_absence_is_proved_for_a_time_that_the_former_cluster…` and the two `after_a_restore_the_doubt_covers…`.

**The cost.** The head has eight more bytes, so 0.5.0 cannot read it.

**What is left.** If the old ledger's time leapt after its backup's last write, the backup looks the same as if it had not. `known_bug_an_absence_is_proved_if_the_old_time_leapt…` shows that.
