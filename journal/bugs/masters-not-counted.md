# Payments stopped after faults that the cluster was said to survive

**Found by** an outside check of 0.5.0.

**How it showed.** Every group had its quorum, and the time had none:
- One zone of three was lost, or the first zone after others had been added.
- Two of six machines were down after `replicas 6`.
- A second node was lost after `healed`, or stopped after `whole` while a rebooted node's master was still silent.
- One NTP server failed, which `add-node` had given a second master.

**The cause.** A region got 3f + 1 masters whatever its zones, sources and replicas were, and only retirement moved one. The tolerance and the waits looked at replicas alone.

**The fix.** Masters are [placed by what they survive](../placing-the-masters.md), and one function counts them with the groups. With fewer than six machines, `healed` still needs an operator's `move-masters`.

**The cost.** Up to two more masters in the usual shapes, and 11 s for each that moves.

**The tests.** `cluster/tests/master_placement.rs`. `whole_waits_for…` and `healed_waits_until…` in `cli/tests/cluster/master_quorums.rs`.
