# A move ends a node whose disk is full

**This is open.**

**How it shows.** A drain moves a replica to a node with too little free disk. The copy fills the disk, and that node stops, with all its replicas, until it is given room. The old voter stays, so nothing is lost.

**The cause.** A move [asks only about memory](drain-no-room.md). Only a stand-in asks the node itself, which also looks at its disk.

**The test** is `known_bug_no_replica_moves_to_a_node_whose_disk_is_full` in `crates/sim/tests/membership/filling.rs`.
