# One host's missing mount lost the history of all three replicas

**Found by** an independent test of the archive, on real processes.

**How it showed.** One host lacked the archive's mount, or had another key. It archived and deleted its runs without a warning. After the three hosts had been replaced in turn, no node could give a confirmed transfer.

**Cause.** An upload was read back through the same wrong path and key. Its stubs then [spread by copies](one-object-for-all-replicas.md).

**Fix.** A part counts as stored only once other nodes have read from it, enough to make a majority of the group, and the store still has an older object. `status` names a node for which that fails.

**Tests.** `a_host_without_the_mount_keeps_its_history` and `a_host_with_another_key_keeps_its_history` on real processes.
`a_node_with_another_store_keeps_its_runs…` and `nothing_leaves_for_a_store_that_all_nodes_find_emptied` in the store.

**Cost,** reasoned and not measured. Each part of 4 MiB takes three small reads more, and a connection to a peer. A node whose peers are all down archives nothing. See [the design](../archive-copies.md).
