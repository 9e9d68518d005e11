# A move ended a node whose disk was full

**How it showed.** A drain moved a replica to a node with too little free disk. The copy filled the disk, and that node stopped, with all its replicas, until it was given room. The old voter stayed, so nothing was lost.

**The cause.** A move [asked only about memory](drain-no-room.md). Only a stand-in asked the node itself, which also looks at its disk.

**The fix** has three parts.

- A node that lacks a replica says how much disk it has to spare. A leader starts a learner there only if the book fits twice, and the old voter stays meanwhile.
- Many moves may pass that check at once. So any copy, also a repair, takes its next piece only while all the rest of it fits, with an eighth of its size to spare.
  That holds however little is missing, since a node stops when its disk is full. `status` says which copy waits, and for how many MiB.
- `drain`, `replace` and `rebalance` refuse if a node's new replicas would not fit together, and `status --wait` says when a move waits for disk.

**The cost.** A frame has eight more bytes, and the status three more fields. A copy asks the file system for its free room once for each piece. No replica moves to a node with under 128 MiB free.

**What is left.** A ledger that grows still fills a disk in the end, and the node then stops and says so.

**The tests** are `no_replica_moves_to_a_node_until_its_disk_has_room` in `crates/sim/tests/membership/filling.rs`, `a_copy_waits_while_the_disk_has_no_room_for_it` in `crates/store/src/testing/failed_writes.rs`,
and `a_drain_lacks_room_if_the_books_together_would_not_fit_on_a_disk` and `a_copy_that_waits_for_the_disk_is_named` in `crates/fleet/src/room.rs`.
