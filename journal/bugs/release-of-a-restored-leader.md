# A release of a restored leader kept its second entry

A leader's machine that is put back to a snapshot of its memory logs a [second entry for one place](two-futures-of-a-term.md). When it recovers, it waits to compare its log with every voter's.

**How it showed.** The one voter that had the first entry, a confirmed transfer, was down. An operator ran `release --accept-data-loss`, and the group committed the second entry. When the voter returned, its log seemed to match, and the replicas differed.
Even without such an entry, a release of any old disk lost the transfers that only the absent voter had.

**The cause.** A release is the operator's word that the disk is good, and nothing checked that word. An operator may not know that a machine was put back.

To drop the entry, or to refuse whenever time was lost, would not do. After a reboot the two nodes that are up read the same as in a run where that entry is a confirmed transfer, and a mere freeze loses time too.
But the node's masters were there during the undone time.

**The fix.** Beside its proved time, a node saves the last time at which all its replicas had rejoined (`Proof::whole_at`). Once that is on the disk it tells its masters, who [remember the highest](masters-remember-the-epoch.md).
So only an old disk can have a lower one than a master does. It keeps that lower one however often it restarts, until its replicas have caught up. A release is refused while one master has a higher one, or too few have answered.
The group goes on waiting for the voter. If that is gone for good, the way out is a write-off, which gives up its transfers by name and keeps its data from coming back.

A first version went by the node's clock alone. A restored machine that ran on for 2 s without its masters then passed what they remembered. So the time is now that of its referees' last word.

**What it costs.** The file `proved-past` and the mark are 8 bytes longer, and a node sends each master one more datagram a second. A good disk needs a write-off instead of a release if that file is damaged, and its masters must be up for a release.

## What is left

The masters do not know if they are stock NTP servers, or have all rebooted since. Nor do they if less than about 1.5 s was undone, or if all the while they were out of reach, or another replica of the node had yet to rejoin.
Every machine that is up then reads the same as after a reboot. Only the absent voter knows, and a release is the decision not to wait for it. So still never release a node that was restored, as the [promises](../../docs/promises.md#what-is-assumed) assume.

**The tests** are in `sim/tests/membership/second_entries.rs`: `a_restored_leader_is_not_released_while_its_masters_remember_more_than_its_disk`, `a_disk_from_a_backup_is_not_released_and_a_write_off_ends_its_wait`
and `known_bug_a_release_of_a_restored_leader_that_no_master_remembers_keeps_its_second_entry`.
