# A deaf voter's quick disk kept a group from having a leader

**How it showed.** In the simulator one voter could send but heard nothing, and one of the other two had syncs of 2 s. Their group had no leader for as long as that lasted. With the first one dead it had.

**The cause.** The timers [stretch with the disks of the quickest majority](slow-disks-stop.md), and the deaf voter's frames made it a part of that. So nobody waited for the slow disk, and each new leader stepped down before its first answer came.

**The fix.** A voter counts only if its frames show that it hears us (`disk_lag` in `crates/engine/src/replica/elections.rs`).

**What it costs.** Nothing that was seen.

**The test** is `the_quick_disk_of_a_deaf_voter_does_not_hurry_the_others` in `crates/sim/tests/slow_disks.rs`.
