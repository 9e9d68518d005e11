# A backup's lost `.twin` object was neither written again nor reported

**Found by** an independent reading of [the fix that added twins](small-objects-of-a-backup.md).

**How it showed.** With one copy of a note or of late declines deleted, `backup status` passed and `backup` changed nothing. A later loss of the other copy would then go unseen.

**The cause.** The listing counted either name as the object, and forgot which it had seen.

**The fix.** `backup status` fails and names the missing copy. `backup` writes it again from the other, at its end or with each listing of `--follow`. It does not copy one that is damaged.
A pair is written and deleted one copy at a time, so two listings must agree.

**The cost.** A second listing, only while a copy is missing. If a writer is withdrawing an `.end` throughout both listings, another can bring it back. That refuses sound times, as it does if the first is killed then.

**The tests** are `a_lost_twin_of_a_note…`, `a_lost_twin_of_late_declines…` and, on real processes, `a_lost_twin_fails_the_status_until_a_following_backup_writes_it_again`.
