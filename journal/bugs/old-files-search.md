# Restored hosts formed a group before a newer file could reach them

**How it showed.** B and C were replaced, and the group confirmed a transfer on A, D and E. The hosts A, B and C were then restored with their cluster files, which knew nothing of D and E. They formed a second group, although D and E were up and could reach them.

**The cause.** Nothing offered the three a newer file, and they would not have waited for one: they elected a leader as soon as they had heard each other. This page is about the second half.

**The fix.** When most of a group's voters have restarted, each node that a start asks must answer again, to a poll that was sent 2 s after its first answer, and must not have a file with a newer list. A node with a newer file offers it within that time.
The spares are asked too, so one node with a newer file among five is enough.

**What it costs.** A group serves 2 s later after most of its voters have restarted.

**What is left.** A start now [hears from every other node too](old-files-wider.md). If every node of the old file was restored with it, no other node reaches one of them in time, and [no master remembers](masters-remember-the-epoch.md) a newer file, they still form a second group. [The promises](../../docs/promises-in-detail.md#what-cannot-be-told-apart) have the two runs.

**The test** is `hosts_that_are_restored_with_their_files_give_their_group_time_to_offer_a_newer_one` in `crates/sim/tests/membership/searches.rs`. `stand_in.pml` fails with `NO_TIME_FOR_A_NEWER_FILE`.
