# `backup verify` passed an older series that had lost its end

**Found by** an independent test of the backup.

**How it showed.** An older series lost its last segments, or its whole folder. `verify` exited with 0, while `status` failed and those times could not be restored.

**The cause.** It read each series up to that series' own end. Only the next one's `.since` says where that was.

**The fix.** Without `--at` or `--series` it ends with the check of `status`.

**The cost.** One more listing.

**The test** is the end of `a_cluster_that_was_put_back_to_old_disks_is_not_joined_to_what_it_lost`.
