# A disk that hung during an install paused its node

**How it showed.** It was found by reading. A lane itself waited for the disk when it installed, erased or quarantined a replica. It put the first two off while its disk seemed to hang. But if the disk began to hang just then,
or during a quarantine, the whole node was as if paused until the disk returned.

**The cause.** Those calls of the store were durable on return, and the engine relied on that.

**The fix.** They now leave an *errand* in the queue of the log's writer, and return. An errand is durable after every batch before it, and before every batch behind it. So a crash leaves the same states on disk as it did.

What must not happen is that a peer acts on a change that a crash then undoes. So the lane writes a batch behind the errand, and neither takes nor sends a message of that replica's until the batch is durable. To the peer that is a lost message.
To take none was not enough: a poll that had come earlier was answered with the log and members of a copy that was not yet installed, and a damaged replica polled unasked.

An operator must not act on it either. A replica that `status` shows as `damaged` may be written off while its node is up, and a crash must not bring it back as a sound voter. So until its quarantine is durable it is shown as `recovering`, and the write-off is refused.

**What it costs.** The few syncs of an errand hold up the log of every lane of the node, where they held up all the work of one lane. The replica is silent for one more sync. A damaged replica on a disk that hangs can be written off only once its node is stopped.

**The tests.** `a_lane_does_not_wait_for_the_disk_to_quarantine_or_replace_a_replica` in `crates/store/src/testing/upkeep.rs` counts what the calls do to the disk on the caller's thread, and checks the order.
`a_damaged_replica_answers_no_peer_until_its_quarantine_is_durable` in `crates/sim/tests/damage.rs` shows the silence, and `a_replica_is_not_shown_as_damaged_until_its_quarantine_is_durable` the status.
What it sends is in `no_report_tells_of_a_copy_before_its_install_is_durable` and `a_damaged_replica_polls_nobody_before_its_quarantine_is_durable` in `crates/engine/src/replica/tests/starts.rs`. The seeds crash inside errands, but run each at once.
