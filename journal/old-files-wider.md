# Open: restored hosts form a second group in two cases where waiting would help

Hosts that were replaced, and are restored with their old cluster files, [listen for a newer file](old-files-search.md) before they serve. If none comes, they form a second group, and confirmed transfers are lost.
No wait can help if every node of the old file is restored and cut off. These two cases go beyond that. To avoid both, give a restored host the newest file before it starts.

**Nodes that are not listed for the group.** A start waits only for its group's voters and spares. In a larger cluster, another node of the old file may have the newer one, and be cut off or down for those 2 s.
The fix left to try is to wait for a majority of the file's nodes, or for all. A change of the file takes a majority, so the first would leave only a majority of the whole cluster restored together, with no other node in reach.
After a power cut, no group would then serve until most of the cluster is back.

**Backups from before the first start.** A group that has never had a leader does not listen at all, so that a new cluster starts at once. Founders that are restored from images made just after `init` look the same,
and serve even though the real group is up and can reach them. The fix left to try is to listen then too, which adds 2 s to each cluster's first start.

**The tests** are `known_bug_restored_hosts_do_not_wait_for_a_node_that_is_not_listed_for_their_group` and `known_bug_hosts_restored_from_before_their_first_start_do_not_listen_for_a_newer_file` in `crates/sim/tests/membership/ghosts.rs`.
