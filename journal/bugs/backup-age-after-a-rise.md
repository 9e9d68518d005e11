# `backup status --max-age` passed a dead backup after `time_offset_s` rose

**Found by** an independent reading of [the fix that counts segments beyond the head](small-objects-of-a-backup.md), which had caused it.

**How it showed.** The offset rises by an hour. The `backup` of 0.3.0 then adds a segment, and stops. For an hour the backup passes as current. So did one that only 0.3.0 had written, under any offset.

**The cause.** That release writes no head, so nothing has its host's time. The ledger's progress since the head was taken for time that had passed.

**The fix.** If no head covers the newest segment, the time at which the store wrote that segment counts too. Of the two, the earlier is used.

**The cost.** For such a backup, a store whose clock is behind makes it look older. A copy that gets new file times is judged by the ledger's time or the time of the copy, whichever is earlier.

**The tests** are `a_leap_of_the_ledgers_time_beyond_the_head_does_not_make_the_backup_younger` and, on real files, `a_restored_cluster_whose_clock_is_behind_the_cut…`.
