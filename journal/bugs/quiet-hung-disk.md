# A quiet leader kept its groups on a hung disk

**How it showed.** A leader's disk hung while no new transfers were being sent. A lookup of an old transfer, and the same transfer sent again, got no answer for as long as the fault lasted,
although two healthy replicas had it.

**The cause.** A lane hands its groups over when one of its writes is 500 ms late. Those requests wait for a read before they write anything, so the lane never had a late write.

**The fix.** When a read has waited for over 50 ms and no write is under way, the lane writes and syncs a record that changes nothing (`probe_disk` in `crates/engine/src/lane/unsynced.rs`).
The rule for late writes does the rest.

**What it costs.** Up to 20 syncs a second on a lane that only reads, while its reads are that slow. A disk whose reads hang while it still writes is not caught by this, and the simulator has no such fault. A read that fails is [damage](../../docs/storage.md#when-the-disk-fails), and is repaired.

**The test** is `a_quiet_leader_whose_disk_hangs_hands_over_for_a_read_of_old_history` in `crates/sim/tests/sick_disk.rs`.

**A disk that hangs only on reads** was listed as a longer wait. By reading it was a stop after one fault: the reads that wait fill the lane's queue, and it then refuses every transfer.
Now a small read that has been first in that queue for 500 ms counts as a late write. We did not go by the read's age, since a queue that is long but moves would then hand groups round among healthy nodes.
Pages of long answers do not count, since they may take that long on a good disk. The test is `a_leader_whose_disk_hangs_only_on_reads_hands_over`, with a new fault of the simulator.
