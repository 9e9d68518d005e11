# Three commands lost transfers although a master or a peer knew better

**Who found it.** A reading of the runbook's rules, where a warning stood in for a refusal.

**How it showed.** On real processes, `--create` formatted the emptied folder of a node that had served. `--take-file` took a file that a running peer had passed, and one that undid a write-off. A write-off by an old file passed over a node that only the newer file lists.

**The cause.** The first two asked nobody. The write-off heeded the masters only through a replica that waited for nothing but a newer file, and a survivor that also lacks its voters does not say that.

**The fix.** Each command asks the masters for the counts that they already keep.

| command | refused if |
|---|---|
| `node --create`, `join --create`, `restore --name` | a master or a peer has heard from that node, or the file has a write-off |
| `node --take-file` | a peer has a later epoch of the same history, or a master has heard of a later write-off |
| `release --write-off` | any region's master has heard of a later epoch than the command could fetch |

A peer that serves is no reason to refuse `--create`, since founders are formatted and started one by one. Nor is a master's higher epoch one to refuse `--take-file`, which is how an epoch that was made by hand is taken back.

**The tests** are in `crates/cli/tests/cluster/operator_slips.rs`. All three failed before.

**The cost.** Each waits 0.3 s for masters that are down, as they are when a cluster is founded. A write-off whose newest file is lost for good now needs the masters' memory erased first.

**What is left.** With all who know better down, the slip looks the same as the intended use.

## `--create` for a node of a lost region

**Who found it.** A tester. A node tells only its own region's masters that it has run, so `--create` was accepted once those were lost with it, although other regions served.

**The fix.** Each node keeps the peers that it has heard from in the file `heard-from`, and the three commands ask all peers. A node counts a peer only once its own replicas have been whole, so founders that were all started unformatted can still be formatted.
To tell every region's masters instead would fail behind the documented firewall, which opens a separate master only to its own region's nodes.

**The test.** `a_node_of_a_lost_region_is_not_created_again`, which also restarts the peers.

**The cost.** One call to each peer, and 2 s for each 256 whose hosts are silent. A founder whose folder is emptied after it has greeted a working cluster must start without `--create`.
