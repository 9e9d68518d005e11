# A node started on an edited `shards`

**How it showed.** An operator changed `shards` in one node's cluster file. The running node refused the file, but took it at its next start. It then looked for most wallets in the wrong groups.
It denied confirmed transfers, and one resent transfer crashed both healthy nodes. With every file edited, wallets could be opened a second time, and a transfer was confirmed twice.
Edits of `lanes`, `weight` or `replicas` left groups without a leader, and fewer `groups` made the node panic.

**The cause.** Only a running process compared the file with an earlier one. A data folder's label and the peers' greeting held just the cluster's id and the node's number.

**The fix.** The fixed values are the cluster's `regions`, `shards`, `groups`, `replicas` and number of founders, and each node's `region`, `machine`, `lanes`, `weight`, `joined` and `tag`. They are now checked in four places.

- The label has those of the cluster and of the folder's own node.
- The file `cluster-seen` in the folder has those of every node. A label is written once, and nodes are added later.
- A node with an empty folder asks up to three peers for their files before it labels the folder.
- The greeting has a digest of them all. A peer that differs is turned away.

In the first three cases the node exits with 2, quotes both sets of values, and changes nothing. In the last it keeps running and serves nothing. It does not exit, because it cannot know which of the two files is the wrong one.

**What it costs.** The label has one more line, and the greeting has another layout of the same length. A start on an empty folder takes up to a second longer if the peers that it asks are silent.
A wrong `machine` can no longer be corrected by an edit and a restart. The node must be replaced, as the documents always said.

**The tests** are in `crates/cli/tests/cluster/edited_file.rs`. `a_node_does_not_start_on_a_file_whose_fixed_values_were_edited` tries seven edits with every node stopped. `a_node_with_an_empty_folder_and_an_edited_file_is_kept_out_by_its_peers` starts a node on an empty folder, with its peers paused and then running. Both end by reading the confirmed transfers back.
