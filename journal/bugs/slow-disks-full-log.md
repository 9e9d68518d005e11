# Slow disks that kept up counted as full

**How it showed.** In seeds in which every sync took 300 to 800 ms and a lane might hold only 500 unsynced bytes, leaders stepped down again and again, and nothing committed for 30 s. No answer was wrong.
Real nodes have a far higher limit, and this has not been seen on them.

**The cause.** A lane whose oldest write is 500 ms old, and that holds more than its limit, takes no entries and gives up its leads. That bounds its memory when a disk hangs or falls behind.
But a slow disk that keeps up always holds the writes of two syncs. If all are like that, each leader steps down before its entries can commit.

**The fix.** The oldest write must also be twice as old as the last ones were when they became durable, or 2 s (`is_log_full` in `crates/engine/src/lane/unsynced.rs`).

**What it costs.** A lane whose disk was already slow may hold up to 2 s of writes beyond its limit, and not 500 ms. Nothing changes for a quick disk that hangs.

**Syncs of seconds.** With 2.5 s, leaders still stepped down. To lift the cap of 2 s would not do, since a disk that falls ever further behind is always within twice its last sync.
The evidence is with the peers. If the quickest majority is at least a quarter as slow, commits wait about as long, and the limits on unfinished work bound the writes. So that leader stays (`keeps_pace`).
The peers' word alone was not enough: stuck books count as slow writes too, and a leader on a hung disk then stayed.

**The test** is `also_if_two_syncs_hold_more_than_a_stalled_disk_may` in `crates/sim/tests/slow_disks.rs`.
