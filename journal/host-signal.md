# Asking the host whether the machine was restored

**The problem.** With quorums of two in three, no rule about time can tell a restored machine from a paused one. Each rule that was tried had a look-alike,
and 0.1.0 lost a confirmed transfer in a real QEMU guest whose counter was set forward. A [clone of a reference](bugs/cloned-reference.md) made a second time line for the same reason.
The hypervisor knows, and has two ways to say so.

## What is read

| signal | where | layout, and its source |
|---|---|---|
| VMClock's generation counter | `/dev/vmclock0`, mapped | Offset 104, present if bit 8 of the flags at 24 is set. Linux's `vmclock-abi.h`. |
| Its disruption marker, if there is no counter | the same | Offset 16. A live migration changes it too, which costs a recovery. |
| QEMU's generation ID | `etc/vmgenid_guid` in `qemu_fw_cfg` | 16 bytes at offset 40. QEMU's `vmgenid.h`. |

Hyper-V and VMware have an ID too, but only an ACPI interpreter and `/dev/mem` would reach it. They count as silent.
The marker is kept inverted, since a marker of 1 on the old host and a counter of 1 on the new one would otherwise look alike to the next process.

## Where it is checked

| process | the check comes |
|---|---|
| a node's lane | after the mail, the clock and the saved time are read, and before the engine's turn. Again after a turn that puts anything out. So it covers frames, log writes, replies and `Now`. |
| a node's copy of a book | before each write to the connection |
| a node's vote on the cluster file, its word that it has saved one, and its own file | after the work, and before the reply |
| a master | after it has stamped an answer, and before it sends that |
| a reference | before each datagram |

**Before the engine's turn, or after it?** After it would also cover what the engine reads from its books. But a turn can apply entries and hand a checkpoint to the store, and it should
do neither on inputs from after a restore. What it reads from disk is from the snapshot's own disk. So it was before, until [an attack](#what-an-attack-found) showed that it must be both.

**A wrong guess, which writing the model showed.** The first draft had the order input, check, save, send, on the argument that a snapshot after the check only repeats what was decided.
That is false if the decision is not yet durable: the original can crash before its sync and then promise something else, while the copy goes on to save and send.
The finished sync must count as an input. In a node it does, since a vote leaves only in the turn that hears of the sync. `CHECK_BEFORE_SYNC` in `models/generation.pml` keeps the case.

## What is recorded

- **A node** writes the empty file `restored` and exits with 75. Once it has begun that, no other thread may clear the record: one that believes that the replicas have caught up believes so from before the restore.
  If the write fails, or the node was not running, the next start finds a mark from another generation.
- **A reference** needs no record. Its state names the generation in which it was saved, and any other counts as a new boot. That rule is in the logic, so the simulator runs it.
  The first plan was to rewrite the file on the way out, which races with the thread that saves, and does nothing for a reference that was stopped at the snapshot.
- **A master** keeps nothing on disk. What it remembers for the nodes is then old, which is no worse than after a reboot.

The simulated signal of `fault new-generation` was first only a number in the process. The next start then saw the old generation again, and a reference took up its pledge. So the count is also kept in a file.

## The default

A guest cannot find out whether its host changes the ID: libvirt and Proxmox do, and QEMU's own `loadvm` does not. So a readable ID is not enough, and the operator must say `signalled`. VMClock changes in both cases, and needs no word.

| option | why not |
|---|---|
| Warn, and start | A default under which transfers can be lost. |
| Refuse everywhere without a statement | Bare metal and VMClock are safe without one. |
| Under `never`, read nothing | It would save the ID's cost. But a statement can be false, and a signal that says so should be heard. |
| Under `signalled`, refuse on bare metal | One file often serves masters on bare metal and nodes in guests. |

Only x86 has a flag for a hypervisor, so other processors count as virtual.

## What it costs

One check, as the median of nine runs of 200 ms in a loop, with the range. The build had the dev profile, and the host was busy. A turn makes one check, or two if it puts anything out.

| | on the host | in an emulated guest (QEMU 10, Linux 7.3) |
|---|---|---|
| no signal | 1.1 ns (1.0 to 1.2) | 31 ns (21 to 61) |
| VMClock | 3.4 ns (3.3 to 3.6), with a file in place of the device | 29 ns (26 to 40) |
| QEMU's ID | | 7.4 µs (7.0 to 11.4) |

**The ID was not measured under KVM, where it will cost more.** Linux's driver skips the first 40 bytes with one port read each, and each of those leaves the guest for QEMU. At a few microseconds an exit,
that would be 0.1 to 0.3 ms a check, in every turn and every answer of a master. Mapping the ID would cure that, but takes `/dev/mem`.

## The real guest

`checkers/restore/run` takes about 25 s once its packages are there.

| guest | case | result |
|---|---|---|
| QEMU 7.2, Linux 6.1 | the ID, `signalled` | exit 75; reads wait for A; the transfer is kept |
| the same | no device, a false `never` | a strong read misses the transfer, 1.4 s after the restore |
| QEMU 10, Linux 7.3 | the ID; and VMClock's marker with no statement | kept, in both |

It saves the guest with a plain stop of about 0.3 s. While the timing rules were still in the code, the scene could not be set that way, in 4 tries of 4: B took the stop for a restore, and waited for C.
Without them it needs no edited counter and no deaf masters. The first tries also failed for want of a network, since `virtio` needs `virtio_ring` loaded first.

**Not tried:** KVM, any cloud, a real generation counter (QEMU has none yet; a file stood in for it), and the shipped units under systemd.

## What an attack found

A second reader looked for runs that lose a transfer once the timing rules were gone.

| the run | how it was shown | the mend |
|---|---|---|
| B's host is paused, and its folder is moved while C's process is down. The release is refused, and the refusal advises a write-off of C. A and the new B commit. Then the old host wakes and backs C, and those two elect a leader. | `restores/old_hosts.rs` | A moved folder refuses a write-off too, until it has caught up or its old machine is ruled out. |
| B is started from a clone of its whole disk. It has the same name and no mark, so nothing said that it had moved, and it was released. Its original could then do the same as above, and marks no longer expire. | a real cluster, up to the release | The folder keeps the generation ID, and a start with another records a restore. |
| A snapshot falls inside a turn. A transfer waits for a read of the disk, which is done in the copy's turn and was not in the original's. The two log different entries in one place, and the copy sends its own. Tails and held frames used to stop that. | by reading, and `CHECK_ONLY_BEFORE_TURN` in the model; a simulated turn cannot be split | The check follows the turn too. |
| A reference is copied while it runs with leave to begin time. The copy then need not hear both others. | by reading; a real cluster shows the mend | It deletes the leave before it exits. |
| A start removed all marks over a day old, its own too, before it had looked at the generation in it. | by reading | It leaves those of its own cluster. |
| `loadvm` does not reseed the guest's kernel, so a start could draw the boot id of one in the undone time. Its peers would drop its frames as repeats, since frames are no longer numbered by the counter. | by reading; not tested | The counter is mixed into each draw. |

It found nothing against the backers' rule without a twin, nor a path that answers a client without the check. The record was cleared within 10 s in 28 simulated cases, with idle lanes and nodes without replicas among them.

## What is left

A false `restores`, a process that CRIU puts back, and a copy of a hibernated disk on a machine that has only VMClock's marker.

A clone cannot be told from a restore, and takes a write-off. If its original is paused and the node that was written off returns, they form a second group. That is two bad replicas of three.
A move of a whole disk that keeps the generation ID looks like a reboot, and is even released. The promises now ask the operator to rule the original out first.
A node without replicas has caught up at once, so its record bars no release of its clock.
A snapshot of a reference's host from before its first start still has the leave to begin time.
