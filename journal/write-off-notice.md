# A write-off through the API gave no notice

**How it showed.** Two replicas that were down together for less than 5 s [back each other](written-off-restart.md), since no write-off can have named both. But only `meridian release` waited for that long.
A program that called `Admin.Release` could write them off sooner, and they would then form a second group.

**The cause.** The wait was in the caller.

**The fix.** The node that gets a write-off holds it back for 5 s, and the command no longer waits by itself. The views that the word names must last through that time.

**What it costs.** The command takes as long as before, or 8 s for a node that hangs. It is refused if a node that is asked restarts in those 5 s, and must then be repeated.

**The test** is `a_write_off_that_does_not_come_by_the_command_is_held_back_too` in `cluster/written_off.rs`.
