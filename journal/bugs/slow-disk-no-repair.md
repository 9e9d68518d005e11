# No repair finished on a slow disk under load

**How it showed.** A node with a damaged log came back on a disk that took 600 ms a sync. A few of its replicas were repaired, and the rest waited for as long as there were transfers.

**The cause.** To start, install or erase a replica makes a lane wait for the disk. So it did none of that while its oldest unsynced write was over 500 ms old. On such a disk that is always so, once any one group takes entries.

**The fix.** The lane holds back only if, besides, no write has finished for 500 ms. A disk that hangs finishes none, and a slow one does.

**The cost.** The lane waits for a few slow syncs at each such step, as it always did when it was idle. To its peers that is a short pause of a node that has already given up its leads.

**The test** is `every_replica_is_repaired_on_a_disk_that_stays_slow_under_load` in `crates/sim/tests/membership/filling.rs`.
