# After going back to 0.3.0, its restore could not read the backup

**Who found it.** An independent test of [the fixes to the backup](../exact-restores.md), which had caused it.

**How it showed.** The new `backup` stored one late decline before `upgrade finalize`. Release 0.3.0 then passed `backup status`, and refused every time after that segment.

**The cause.** A segment with late declines has a new envelope, which was written whatever the cluster's format.

**The fix.** Before format 27 they go into an object of their own, which is written before its segment and which 0.3.0 ignores. Pruning uses the new envelope only for segments that had it.
They stay inside the segment afterwards, since nothing shows that a separate object is missing.

**The cost.** One more request for each such segment. A `backup --follow` goes on so until it is started again after `upgrade finalize`.

**The test** is `until_an_upgrade_is_final_late_declines_are_kept_in_the_format_of_release_0_3_0`.
