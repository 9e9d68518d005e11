# A restarted master counted a successor that did not run

**Found by** reading the fix for [successors of separate masters](../placing-the-masters.md#a-new-master).

**How it showed.** One separate master of three was dead, and its successor was listed but not started. The running processes waited for it. One that restarted took the list of four at once, needed three, and stopped the time.

**The cause.** Only a running process knew the list from before.

**The fix.** Each node and master keeps the last file whose list it followed, in `NAME.masters`. If the cluster file is one step beyond that, it starts by the old list and follows as a running process does.
That alone would not do when all restart together: none serves yet, so the new list seemed to lose nothing. A list is now also not followed while it could not start, for want of a new master that does not run.

**The cost.** One small file for each process in a cluster with separate masters, written when the list changes.

**The test.** `a_restarted_master_or_node_counts_no_listed_successor_that_does_not_run` in `cli/tests/cluster/master_quorums.rs`.
