# A write-off that succeeded beside groups with no leader

**How it showed.** `meridian release --write-off` exited with 0 and listed no leaderless group. But some groups of the named nodes had none, because their only survivor was down.

**The cause.** The command answered only for the groups to which it had sent a word.

**The fix.** It now answers for every group that had no leader when it began, or for those of `--group`. It names each that still has none, and fails. That case is also refused sooner, since the command [waits for every node](hold-write-off.md).

**What it costs.** Nothing.

**The test** is `a_write_off_does_not_succeed_beside_a_group_that_has_no_survivor` in `cluster/written_off.rs`.
