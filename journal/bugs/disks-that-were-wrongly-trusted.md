# A release, or `trust_disks`, took a disk that had lost writes

**Who found it.** A review of the journal, which had [listed](../trusted-disks.md) [both](release-of-a-restored-leader.md) as limits.

**How it showed.** A and B confirm a transfer that C misses. A dies. B comes back without the transfer, and is released or trusted. With rot in B's last write, the operator's statement is even true.

**The cause.** A start had signs of the loss, or could have had, and used none. Only the host's signal and the masters' memory refused a release.

**The fix.** A start writes the file `incomplete` on any of three signs. Until its replicas have caught up, it is then neither released nor trusted. None needs a master or a clock.

| sign | what it catches |
|---|---|
| The log ends in a frame that has its stamp and fails its checksum. | Rot in the last write. The stamp may be wrong in up to 8 bits, since the rot may be there. |
| The log ends before the mark. | A folder that was put back or emptied with no reboot. |
| The file `created` does not hold its own time of creation. | A folder that was put back by `cp`, `tar` or the like. |

A torn write looks like the first, and loses nothing. To tell them apart takes a second sync before each acknowledgement, or a checksum in each sector, which is a new format of the log.

**The cost,** reasoned and not measured. After a torn write, or a move of a good folder to another disk, a group that also lacks a node takes a write-off where a release or `trust_disks` would have done. That write-off loses nothing.

**The tests** are the two that end in `_neither_trusted_nor_released` in `cli/tests/cluster/searching.rs`, which fail with the earlier binary, and `a_flip_in_any_byte_of_the_last_frame…` and `a_log_that_ends_before_its_mark_is_not_trusted`.

## What no node can see
In each row, every node that runs has the same disk, memory and messages in both runs. So it acts alike in both, and to wait in the first is to give up the feature.

| the safe run | the run that loses a transfer | test, after `known_bug_` |
|---|---|---|
| B reboots beside a dead A, and is released or trusted. | B's whole volume was put back, its host gave no signal, and no master remembers. Or a whole sector is gone just where the last frame began. | `a_release_of_a_volume_that_was_put_back…`, `a_trusted_disk_that_is_put_back…` |
| B is paused, and A dies. | A and B confirmed a transfer, and B's memory was put back with no signal. C heard nothing of that time. | `a_restore_that_neither_host_nor_peer_reports…` |
| For A: B and C are dead, and are written off. For B and C: they were paused, and A is dead. | B and C were only paused or cut off. Each side goes on, as it must in its own safe run. A clone that takes a write-off while its original is paused is the same. | `live_voters_that_are_written_off…` |

For the second, [0.1.0 guessed from clocks](../restores-by-evidence.md), and a host that sets the counter forward defeats any such guess.
For the third, [the time masters now stop B and C](../masters-as-a-fence.md), unless most of those know nothing.
