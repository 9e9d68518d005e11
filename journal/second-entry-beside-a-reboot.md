# A restored leader that rebooted with a peer kept its second entry

**How it showed.** In the [two stories of an entry that nobody contradicts](second-entry-that-nobody-contradicts.md), with one peer rebooted too. A transfer was committed below a read, and a backup differed from the group's log.

**The cause.** The voters that had rejoined were no majority, so the leader could not drop the entry. In another run nothing was restored: it confirmed that transfer with the peer, and the peer came back on an old disk. The replicas read the same in both.

**The fix.** The leader's masters can tell the runs apart, since they [remember a later state of its disk](release-of-a-restored-leader.md). If they do, or have yet to answer, it waits for the voters that have not rejoined
(`awaited_for_tail` in `engine/src/replica/rejoin.rs`). That is only while it has the best log, with entries that no peer has, and some voter has rejoined.
Meanwhile it answers only the peers that are still recovering, so each then names it as absent and can be released. Most voters have then rejoined, and the entry is dropped. A peer with a [proof](restart-proofs.md) needs no release.

**What was tried.** At first it answered no poll at all. During a move it then looked like the node that the group had gone to, and the release was refused, as in seed 2547
(`a_release_ends_the_wait_of_a_restored_leader_during_a_move`).
To drop the entry on the masters' word needs no operator, and mended the first story. But a leader that was restored from a backup, beside a peer on an older one, then dropped the last copy of a confirmed transfer.
The masters also speak of the node and not of one replica, and one of them is believed. That is good enough for a wait only.

**The cost.** A leader that comes back on an old disk with such entries, while a peer reboots, needs `release`. If the peer's disk is old too, stop the peer and write it off. If only one of five has not rebooted, too few back a release: stop the leader and write that off. A release can still be refused during a move, and the way out is the same. If the other voters are all on retired nodes, that leader must be replaced first, as in seed 16002198, which the simulated operator does not do (`or_else_a_write_off_does_once_that_leader_is_replaced`). The disk counts as old until all its replicas have caught up, so a group that it has led since may wait too, as in seed 1800. After a power cut with no old disk, such a leader only waits for its masters, unless its `proved-past` is damaged.
Six of 12,000 seeds needed a node to be stopped and written off. The simulated operator does that 30 s after the last fault (`a_write_off_ends_the_waits_of_restored_leaders`).

**The tests** are `a_restored_leader_that_reboots_with_a_peer_commits_nothing_below_a_read` and `…_does_not_differ_from_a_backup` in `sim/tests/membership/second_entries.rs`.
The costs are in `a_write_off_of_the_peer_lets_a_leader_from_a_backup_keep_its_tail`, `beside_three_it_takes_a_write_off_of_that_leader` and `a_leader_that_loses_power_with_a_peer_goes_on_with_what_only_it_has`. `models/tail.pml` has the wait as `REMEMBERED`.

## What is left

The entry is still kept if the masters [do not know](release-of-a-restored-leader.md#what-is-left), as under stock servers. It is also kept if no voter has rejoined, since all may then be on backups, and if an operator's write-off ends the leader's wait.
A first entry on a learner that is being removed, and so is not asked, should do the same harm as one in a backup.

To wait whenever a leader has entries that no peer has would stop groups after most power cuts under load. Otherwise the leader's disk would have to show that a peer took the entry before the transfer is confirmed, which puts a second sync behind every commit.
A peer's proof could count as its having rejoined, but that helps only while it is cut off from the voters that would back it. None of these was built.

The tests are `known_bug_a_restored_leader_that_no_master_remembers_commits_below_a_read`, `…_differs_from_a_backup` and `known_bug_a_restored_leader_that_reboots_with_all_its_peers_commits_below_a_read`.
