# Slow disks stopped all commits

**How it showed.** Every sync on all three nodes took 600 ms or more, or 500 ms on one node while another was dead. Nothing else was wrong, and the load was five callers.
No transfer was confirmed in 45 s, and the groups went through over a thousand elections.

**The cause.** A follower's votes and its answers to heartbeats leave only when its earlier writes are on its disk, which can take two syncs. Raft's timers stretched with a slow network, but not with a slow disk.
So a leader stepped down after 800 ms for want of answers, and a candidate stood again before its votes could come. The simulator's story of slow disks ended its fault too soon to see that.

**The fix.** Every frame already tells how long its sender's oldest write has waited. The timers now stretch by that wait too, as far as it is over 250 ms (`disk_lag` in `crates/engine/src/replica/elections.rs`).
They go by the quickest majority of the voters, so one disk that hangs slows no election that can do without it.

**What it costs.** A leader whose majority has stalled disks stays for up to 16 s longer before it steps down. It could commit nothing meanwhile in any case.

**The tests** are `payments_go_on_while_all_disks_stay_slow` and `and_while_one_stays_slow_beside_a_dead_node`, in `crates/sim/tests/slow_disks.rs`. They judge progress while the fault lasts, with syncs of up to 1.5 s.
