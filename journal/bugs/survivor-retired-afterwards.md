# Retiring a survivor hid it from those that it had taken over from

**How it showed.** In the simulator a group had left a node, which was down and kept its copy. The node was still active, and not even a spare. All voters were written off, it took over, and it was then drained.
The voters were started with their data while it was cut off. They formed a second group without what it had committed.

**The cause.** Only a start's [census](old-files-wider.md) could find that copy, and it asks no retired node. The search asked such nodes only if half of the voters were retired too.

**The fix.** To retire a node that a group was once listed on counts as dropping it again (`replay` in `cluster/src/placement/mod.rs`). So a start asks it if it was retired after the epoch in its log.
A group that has a leader logs that epoch at once, and its starts then leave the node out.

**What it costs.** One entry in each such group, for which `status --wait whole` waits. After a power cut, to retire a silent node that the group was once listed on no longer ends the wait for it, as it never did for a spare.
That takes `meridian release`, or the write-off that it names.

**The tests** are `so_they_do_if_they_have_not_been_retired_themselves` in `sim/tests/membership/ghosts.rs`, and the two that use `with_a_former_holder` in `searches.rs`. `models/takeover.pml` fails with `RETIRING_HIDES_THE_HEIR`.
