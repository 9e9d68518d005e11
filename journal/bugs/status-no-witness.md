# Status counted no shard as stopped while none could commit

**How it showed.** Two nodes of three lost the time, and handed their groups to the third. No second machine could witness a timestamp, so no transfer committed. Yet `meridian status` exited with 0, and the metrics counted every shard as led.

**The cause.** A leader counted as stalled only if it had long waited for a commit. With no timestamps, nothing reached it.

**The fix.** A node already asks itself for a timestamp when it gives its status or its metrics. If it gets none for want of a witness, it now reports its leaders as stalled. That costs nothing more.

The gRPC health check [had the same fault](health-without-a-witness.md).

**The test** is `shards_whose_leader_has_no_witness_count_as_stopped` in `crates/cli/tests/cluster/misleading.rs`.
