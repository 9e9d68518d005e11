# A start gave up on the node that its group had moved to

**How it showed.** A group of A, B and C moved from C to D while A was down, and confirmed a transfer. B and C came back from backups, A came back on its own disk, and D was paused.
After five seconds the three served. A strong read missed the transfer, and its money was spent again. Only B was a bad disk among the group's replicas.

**The cause.** A restarted replica asked the nodes that its file wanted, but waited only five seconds if most of the voters that it knew were to stay. The same three see the same when D was never started and all disks are good,
and serving in that run had been preferred.

**The fix.** A replica that cannot rule out that its group has moved on waits (`crates/engine/src/replica/search.rs`). It asks every node that the cluster file has listed for the group, as wanted or as a spare, since
[the epoch in its log](wanted-again.md). There is no limit of time. It asks nobody more only if the file wants just the voters that it knows, and most of those have rejoined, since a move needs most of them.
`meridian status` names the nodes that are awaited, and the ways out.

**Why `release` is safe here.** It says that a replica's disk has lost nothing. A second group needs most of the old voters, and so did the move. So one of them took part in the move, and either remembers it or is on an old disk, which is not to be released and must search.

**What it costs.** If half of a group's voters or more restart during a move, they wait for the new node, or for `meridian release`. Whenever most of them restart, the group also [waits for its spares](sole-stand-in.md), and by now for [every active node](old-files-wider.md).
If the silent node may have a copy, a release is now [refused](release-of-the-written-off.md), and it takes a write-off.

**The tests** are in `crates/sim/tests/membership/searches.rs`: `a_start_waits_for_the_node_that_a_missed_move_went_to`, and the two about a release. `crates/cli/tests/cluster/searching.rs` has `status` and `release` on real processes. The seeds draw "a move to be forgotten", and no longer count a replaced replica as a bad disk.
`rejoin.pml`, `stand_in.pml` and `search.pml` fail with `SEARCH_GIVES_UP`.
