# A backup without its last segments looked whole

**Found by** a review of the documents, which called it a limit.

**How it showed.** `status` and `verify` passed, and `restore` silently gave an earlier time.

**The cause.** Only the segments said where the backup ends.

**The fix.** The object `head` does, and is written before a time is reported. A second object says that there must be a head. The gap is filled only from the same history.
A store that is put back whole is byte for byte the backup of that earlier time, so nothing in it can tell. `status --max-age` does.

**The cost.** One more request for each segment, which overwrites an object.

**The tests** are `a_backup_whose_end_was_deleted_says_so_and_is_mended` and the one after it.
