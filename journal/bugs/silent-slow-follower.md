# A leader gave up on followers that were only slow

**How it showed.** In a seed in which every sync took 766 ms, under a light load, each new leader stepped down after a second or two because no majority answered. A transfer had no outcome after 30 s. No answer was wrong.

**The cause.** A follower answers a heartbeat only once its earlier writes are on disk. A leader allows for that by [the wait that the follower's frames report](slow-disks-stop.md), but forgets a report after 300 ms.
A follower whose answers were all waiting, and that had nothing else to say, sent no frame. So the leader took its disk to be quick, and it to be gone.

**The fix.** A follower that puts off an answer behind a write of over 250 ms sends an empty frame instead (`crates/engine/src/replica/mod.rs`). That counts as no answer, and only keeps the report fresh.

**What it costs.** At most one frame for each heartbeat, and only from a node whose disk is slow.

**The test** is `a_quiet_group_keeps_its_leader_on_slow_disks` in `crates/sim/tests/slow_disks.rs`.
