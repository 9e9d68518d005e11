# A node never ran a master again

**Found by** reading `move-masters`.

**How it showed.** A node was down, and its master was moved. When it returned it could not have one, so with five machines the next loss left three masters. `status` did not say so.

**The cause.** The cluster file had one start and one stop for each node's master.

**The fix.** `master_again` lists the later ones, and is signed with the rest of the history. The node is a learner first, as any other. Its old files are those of a master that was down for long.

**The cost.** A new key in the cluster file, which only such a node has. Older files keep their digests.

**The tests.** `a_node_whose_master_has_left_runs_one_again…` in `cluster/tests/master_placement.rs`, and `a_node_that_returns_takes_the_place…` in `cli/tests/cluster/master_quorums.rs`.
