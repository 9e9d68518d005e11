# Rot in the log was found only by the next start

**How it showed.** It was found by reading: rot could gather on two nodes over months, and stop all their shared groups at the next restart.

**The cause.** A start checks every frame of the log, and damage there costs all the node's replicas. Nothing read those frames while the node ran.

**The fix.** Each pass of the scrubber, at a start and then daily, ends by reading the log's files past the cache and checking their frames. A damaged file is given up, as it is when a read meets damage: what it still holds is carried to the end of the log.
That costs only the replicas whose entries were touched, and often none.

**The cost** is one more reading of the log at 32 MB/s in each pass, and memory for one file of at most 64 MiB meanwhile.

**The test** is `rot_in_the_log_is_found_and_put_away_while_the_node_runs` in `crates/store/src/testing/upkeep.rs`.
