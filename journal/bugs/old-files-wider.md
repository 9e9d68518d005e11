# Restored hosts formed a second group where waiting would have helped

Hosts that were replaced, and are restored with their old cluster files, [listen for a newer file](old-files-search.md) before they serve. If none comes, they form a second group, and confirmed transfers are lost.

**How it showed,** in four ways:

- The one node of the old file that had the newer one was cut off for those 2 s. It was no voter or spare of the group, so nobody waited for it.
- The images were from before the cluster's first start. A group that had never had a leader did not listen at all.
- Running machines were put back to snapshots, one after another. A replica whose process had run on did not listen, so that a step of the sources would not wait. Such a step is now told apart by the node's referees.
- Cluster files had parted, and the one that was discarded had moved the group to a node that the chosen one had never listed for it. With one old disk and a voter that had missed the move, the search passed that node over, although it was up.

**The cause.** A start asked only the nodes that its own file named for its group.

**The fix.** Unless most of its voters have rejoined, a start also takes a *census* (`engine/src/lane/census.rs`). Every active node must say which epoch it has, and which groups it has replicas of. The start waits while one has not, or has a later epoch.
A node that has a replica without being listed is searched too. A lane asks once in a boot and era, for all its groups, and again if it finds by itself a restore that a step had hidden from its mark. Every such recovery now listens for those 2 s.

A majority of the nodes would not do. The one node that was not restored may be any.

**What it costs.** After a power cut, or whenever most of a group's voters have rebooted, the group waits for every active node of the cluster. `status` names the node. Starting it ends the wait, and so does `meridian release`.
Before, only the groups that had it as a voter or spare waited. A cluster's first start takes 2 s longer, and needs every node. So does any restart in a cluster with one replica, a restart of processes that were all down for 5 s, and a recovery after a step that no referees bear out.

**Where no waiting can help.** Every active node of the old file is restored with it, no other node reaches any of them in 2 s, and [no master remembers a newer file](masters-remember-the-epoch.md). They have then heard from every node that they know of, and have read the same bytes as after a power cut on the day of the backup.
[The promises](../../docs/promises-in-detail.md#what-cannot-be-told-apart) have the two runs, and `limit_a_former_cluster_restored_with_its_old_file_serves_an_old_ledger` plays the bad one.

**The tests** are in `crates/sim/tests/membership/ghosts.rs`: `restored_hosts_wait_for_a_node_that_is_not_listed_for_their_group`, `hosts_restored_from_before_their_first_start_listen_for_a_newer_file`,
`machines_that_are_reverted_in_turn_wait_for_a_node_that_is_not_listed`, `machines_whose_restore_a_step_has_hidden_wait_for_a_node_that_is_not_listed`, `a_start_finds_a_replica_on_a_node_that_only_a_discarded_file_listed` and `a_release_ends_the_wait_for_a_node_that_is_not_listed`. `models/takeover.pml` fails with `NO_CENSUS`.
