# A restored leader that rebooted with a peer kept its second entry

**How it showed.** In the [two stories of an entry that nobody contradicts](second-entry-that-nobody-contradicts.md), with one peer rebooted too. A transfer was committed below a read, and a backup differed from the group's log.

**The cause.** The voters that had rejoined were no majority, so the leader could not drop the entry. In another run nothing was restored: it confirmed that transfer with the peer, and the peer came back on an old disk. The replicas read the same in both.

**The fix.** The leader's masters can tell the runs apart, since they [remember a later state of its disk](release-of-a-restored-leader.md). If they do, or have yet to answer, it waits for the voters that have not rejoined
(`awaited_for_tail` in `engine/src/replica/rejoin.rs`). That is only while it has the best log, with entries that no peer has.
Meanwhile it answers only the peers that are still recovering, so each then names it as absent and can be released. Most voters have then rejoined, and the entry is dropped. A peer with a [proof](../restart-proofs.md) needs no release.

**What was tried.** At first it answered no poll at all. During a move it then looked like the node that the group had gone to, and the release was refused, as in seed 2547
(`a_release_ends_the_wait_of_a_restored_leader_during_a_move`).
It also went on if no voter had rejoined, since all might be on backups. One restored machine and a power cut then committed a transfer below a read.
To drop the entry on the masters' word needs no operator, and mended the first story. But a leader that was restored from a backup, beside a peer on an older one, then dropped the last copy of a confirmed transfer.
The masters also speak of the node and not of one replica, and one of them is believed. That is good enough for a wait only.

**The cost.** A leader that comes back on an old disk with such entries, while a peer reboots, needs `release`. If the peer's disk is old too, stop the peer and write it off. If all have rebooted, or all but one of five, too few back a release: stop the leader and write that off, as `status` says. So a leader from a backup can need an operator although its entries are first ones. A release can still be refused during a move, and the way out is the same. If the other voters are all on retired nodes, that leader must be replaced first, as in seed 16002198, which the simulated operator does not do (`or_else_a_write_off_does_once_that_leader_is_replaced`). Likewise a leader on a retired node writes off its peers only once they are replaced, as in seeds 16305001 and 16316307 (`a_retired_leader_from_a_backup_writes_off_its_peers_once_they_are_replaced`). If a dead node is waited for as well, the write-off names it with the peer, which that operator does not do either, as in seed 16121133 (`a_write_off_of_the_peer_and_of_a_dead_node_ends_the_wait_of_a_restored_leader`). Seed 16337166 is the same with five replicas (`of_five_a_write_off_of_two_old_peers_and_a_dead_node_ends_the_wait`). Beside a dead voter even a peer on a good disk is written off, since the leader may have the last copy, as in seed 16222609 (`beside_a_dead_voter_a_good_peer_is_written_off_and_not_the_restored_leader`). The disk counts as old until all its replicas have caught up, so a group that it has led since may wait too, as in seed 1800. After a power cut with no old disk, such a leader only waits for its masters, unless its `proved-past` is damaged.
Four of 1,900 seeds need a node to be stopped and written off, and one did with the exception for a reboot of all. The simulated operator does that 30 s after the last fault (`a_write_off_ends_the_waits_of_restored_leaders`).

**The tests** are `a_restored_leader_that_reboots_with_a_peer_commits_nothing_below_a_read`, `…_does_not_differ_from_a_backup` and `…_with_all_its_peers_commits_nothing_below_a_read` in `sim/tests/membership/second_entries.rs`.
The costs are in `a_write_off_of_the_peer_lets_a_leader_from_a_backup_keep_its_tail`, `beside_three_it_takes_a_write_off_of_that_leader` and `a_leader_that_loses_power_with_a_peer_goes_on_with_what_only_it_has`. `models/tail.pml` has the wait as `REMEMBERED`, and the old exception as `GOES_ON_IF_NONE_HAS_REJOINED`.
`one_old_disk_loses_nothing_after_both_followers_were_recovering` and `a_prepare_from_the_undone_time_is_no_vote_for_another_transfer` used to end unaided, and now have that write-off.
It drops the very entry that the second is about, so each has a twin in which the masters forget, and which ends unaided.

**The advice of `status`** was at first to write off any such leader. But a good disk shows the same wait while its masters are silent, and beside a peer on an old disk it can have the last copy of a transfer
(`so_it_does_beside_a_peer_on_an_old_disk_if_nobody_writes_it_off`). So that is now advised only of a single leader that has the time, if every voter shows a sound copy (`fleet/tests/survey.rs`).
It still rests on the operator's knowing that no peer was restored, since `status` does not show what the masters say of a disk.
A restore of all nodes from backups that were taken under load now waits too, in the groups whose leader has the newest. A write-off of its peers ends that. The command must name all that it waits for, also one on a good disk, which has less than the leader.

## What is left

The entry is still kept if the masters [do not know](release-of-a-restored-leader.md#what-is-left), as under stock servers, and if an operator's write-off of the peers ends the leader's wait.
A first entry on a learner that is being removed, and so is not asked, should do the same harm as one in a backup.

**No rule at the start can tell.** Leader L has a transfer that neither peer has, L and peer A reboot, and peer B has heard nothing since before it.

- In one run L confirmed it with A, and A is on a disk from just before. To drop the entry loses a confirmed transfer.
- In the other L served a read above it under its lease, was put back by a fraction of a second, and logged it. To keep the entry commits below that read.

A read under a lease writes nothing and asks no replica, so all three disks can be the same in both runs. That leaves a wait, or keeping the second entry off the disk. Both were built, and both stopped the two wrong answers. Neither was kept.

| what was built | how it failed |
|---|---|
| The leader waits whatever its masters say: `awaited_for_tail` without `may_be_rewound`. | A plain power cut that finds an entry on the leader alone then needs a write-off (`so_it_does_when_all_lose_power`). 55 of 325 stories of membership failed, and 32 of 300 seeds never came to rest. |
| A lane holds a leader's write, and all behind it, until a peer has named a frame that left after it. No peer names a restored machine's frames. | The leader's sync then follows a round trip. Across simulated regions the median transfer took 183 ms instead of 123, and two of the four tests in `far_participant.rs` failed. The oracle of logs expects the leader's write first, and gave up in 177 of 200 seeds, so its safety was never checked. |

The second is the one to pursue, but it was not complete. Once the machine has noticed the restore its frames are named again, and the held entry is written after all. It would have to be taken out of writes that Raft already counts on.

The tests are `known_bug_a_restored_leader_that_no_master_remembers_commits_below_a_read` and `…_differs_from_a_backup`.
