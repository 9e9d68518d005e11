# Asking the host whether the machine was restored

**The problem.** With quorums of two in three, no rule about time can tell a restored machine from a paused one. Each rule that was tried had a look-alike,
and 0.1.0 lost a confirmed transfer in a real QEMU guest whose counter was set forward. A [clone of a reference](cloned-reference.md) made a second time line for the same reason.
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
| a node's lane | after the mail, the clock and the saved time are read, and before the engine's turn. So it covers frames, log writes, replies and `Now`. |
| a node's copy of a book | before each write to the connection |
| a node's vote on the cluster file, its word that it has saved one, and its own file | after the work, and before the reply |
| a master | after it has stamped an answer, and before it sends that |
| a reference | before each datagram |

**Before the engine's turn, or after it?** After it would also cover what the engine reads from its books. But a turn can apply entries and hand a checkpoint to the store, and it should
do neither on inputs from after a restore. What it reads from disk is from the snapshot's own disk. So it is before.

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

One check, as the median of nine runs of 200 ms in a loop, with the range. The build had the dev profile, and the host was busy. A turn makes one check.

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

## What is left

A false `restores`, a process that CRIU puts back, and a copy of a hibernated disk on a machine that has only VMClock's marker.
