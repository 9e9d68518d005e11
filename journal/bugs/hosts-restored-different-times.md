# Hosts that had restored different times formed one cluster

**Who found it.** A tester of the operator's tools.

**How it showed.** One host ran `restore --name` while its cluster file had another `[restored] ts`. All nodes started, and that node's groups told balances from after the restored time. The comparison of replicas quarantined its books a few seconds later.

**The cause.** `[restored]` was not among [the fixed values](edited-shards.md), so neither a folder nor a peer compared it.

**The fix.** It is part of the cluster's shape, and so of the label, the greeting and the history's digest. A folder that was restored to another time than the file names does not start. Nodes whose files name different times do not talk, and a running node refuses a file that changes it.

That holds for a cluster that is founded in format 27. One that 0.3.0's `init --from` founded keeps its shape for good, even after `upgrade finalize`. Its labels and signatures were made without the time, and nodes of both releases must greet each other.

**The cost.** The label of a cluster that `init --from` founds is longer. Its `[restored]` can no longer be removed from the file.

**The tests** are `folders_peers_and_running_nodes_refuse_another_restored_time` and `a_cluster_that_an_earlier_release_restored_keeps…`, in `crates/cluster/tests/file.rs`.
`known_bug_hosts_that_restored_different_times_form_one_cluster_if_0_3_0_founded_it` shows what is left.
