# A split vote waited for a disk that no longer hung

**How it showed.** Beside a dead node, a disk hung for 30 s. In one simulated run of six, a group then had no leader for 6 s after it recovered.

**The cause.** What lay behind the disk came all at once, and both survivors stood in one term. Each refused the other, and went on waiting for votes. That wait stretches with the disks, and the figure for a disk fades only by a second in each second.

**The fix.** A candidate does not wait for disks once it has been refused, and could win only by voters that have been silent since it stood (`is_vote_split` in `crates/engine/src/replica/elections.rs`).

To end the whole wait at a split was tried first. On long links its other parts are what keeps the two apart, and they split the vote up to seven times in a row.

**What it costs.** Nothing that was seen.

**The test** is `a_split_vote_does_not_wait_for_a_disk_that_no_longer_hangs` in `crates/sim/tests/slow_disks.rs`. [The rules for an unsaved vote](elections-on-idle-slow-disks.md) also keep its runs from splitting,
so with this fix alone undone it is `the_lead_does_not_go_round_among_idle_slow_disks` that fails.
