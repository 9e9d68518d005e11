# Restored hosts formed a second group, although their masters knew better

**How it showed.** Two founders of three were replaced, and the group confirmed a transfer. All three founders were then restored from backups, with their old cluster file, while the new nodes were off.
A strong read at the founders missed the transfer.

**The cause.** A start [asks every node that it knows of](old-files-wider.md) for a newer file, and those had all been restored. This was taken for a case that no waiting could help.
But they also know their time masters, cannot serve without those, and the new nodes had been using the same ones.

**The fix.** Each node tells its masters the epoch of its file, and they tell back the highest that they have heard (`store/src/remembered.rs`). It is a [tally](counter-set-forward.md) whose id the whole cluster shares, so neither the masters nor the datagrams have changed.
A census is complete only when as many masters have answered as must after a pause, to questions from the present era, and none knows a higher epoch. One that does is enough, since its lie could only cost a wait.
The replica cannot name the newer nodes, so it says that it waits for its own node, and `status` explains that.

**What it costs.** For this a node sends each master one more datagram a second, or ten while some master has not answered in this era. A recovery of most of a group's voters waits for the masters, even while their clocks still serve without.
If a newer file was followed by some node and is then lost, each such recovery takes a `release`, until the file reaches that epoch again or the masters forget.
Voters that were retired while all of them were down, and start where no newer node reaches them, used to serve meanwhile. They now wait for the file, except under stock servers (`a_retired_node_does_not_take_over_from_voters_that_no_newer_file_need_reach`).

## What is left

No master that answers may remember. They are stock NTP servers, or have rebooted or been restored since the newer nodes last reached them, or no newer file was ever followed in their region.
Every machine that the restored hosts know of is then as it would be after a power cut on the day of the backup, so there is nobody left to wait for.

A file on the masters' disks would outlast their reboot, and would narrow this further. It was not built: a master has no folder, and may be started on any host.

**The tests** are `restored_hosts_that_no_newer_node_reaches_learn_from_their_masters_that_they_must_wait` in `cli/tests/cluster/old_files.rs`, and in `sim/tests/membership/ghosts.rs` those from `restored_hosts_wait_while_one_master_remembers_a_newer_file` on,
with `limit_a_former_cluster_restored_with_its_old_file_serves_an_old_ledger`. `models/old_file.pml` fails with `MASTERS_ARE_NOT_ASKED`.
