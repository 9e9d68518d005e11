# A failed write was taken for damage

**How it showed.** On two nodes of three, one write of a checkpoint's new run failed with `EIO`. Both put their sound replicas in quarantine, and kept them
there across restarts, so the group never had a leader again.

**The cause.** One function named the file in every error, and it turned `EIO` into damage, which is right only for a read. A missing folder counted as damage too.

**The fix.** Changes to runs and to the log go through `writing`, whose errors are never damage. So does reading back a run or a union that has only
just been written, since no book has it yet. The node stops with 74, and now also does so if its disk fails during a start.
A copy that cannot be written still only fails, and is tried again.

**The cost.** A node whose disk refuses one write stops whole, where it used to give up one replica.

**The test** is `any_write_that_fails_stops_the_node_and_damages_nothing` in `crates/store/src/testing/failed_writes.rs`. It fails each change to the disk in turn, through
a start, checkpoints, a merge and a union, and then starts again and reads back all that was saved.
