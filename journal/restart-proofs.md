# A restart that proves its disk

**The problem.** Rule 4 treats every start as one from an old disk, so a replica is silent until all the other voters have answered it, or a leader vouches for it.
With one node of three down, neither can happen. A crash or an upgrade of a second node's *process* then stopped their shards until the first returned, or until an operator
ran `release --accept-data-loss`. Among 600 machines one is always down, so this is no rare case. And the disk was perfectly good: the node only could not know that.

Three later entries change what is said here: [written-off-restart.md](bugs/written-off-restart.md), [snapshot-then-restart.md](bugs/snapshot-then-restart.md) and [proof-thrown-away.md](bugs/proof-thrown-away.md).

## The design

The node keeps a *mark* in a file of `/dev/shm`. That is memory, so it outlives the process, ends with the boot, and is not in any copy of the data folder.
The mark names the last frame of the log that was synced. The log's thread advances it after each sync and *before* it tells any lane, so every vote and acknowledgement that was ever sent is at or below it.
That costs one write to memory for each sync. A frame is named by its offset and the random secret of its file, so no other log can reach it by chance.

A start is *proved* if all of this holds:

| check | what it stops |
|---|---|
| The log has the frame that the mark names. | An old folder that is put back within one boot, and a log whose end is cut off or has rotted. |
| This process has the mark's lock, and it takes the mark over before it promises anything. | One proof that is used twice, by two copies of the folder. |
| The kernel's time of the file's last change is that of the record in it. | A mark that is copied, and put back with its folder. |
| The counter and true time have run on alike since the mark, to within 100 ms. | A virtual machine that is restored from a snapshot. Its mark and disk agree, but its counter has lost the time in between. |

The proof is about the disk since the last start. It must not launder an old disk that was started, had not caught up, and was restarted. So an unproved start draws a new *era*, a proved one keeps it,
and each replica saves the era in which it caught up. Only a replica with the present era is let off. One that a write-off has left short of voters saves none, because a sole voter leads terms that it has not saved.

**A proved replica keeps its incarnation, and does not recover at all.** It has everything that it ever promised, so to its peers the restart was a pause. That is the whole argument.
The protocol already survives pauses, and a process that was restored elsewhere meanwhile, so nothing in rule 4 or in `rejoin.pml` had to change. `models/mark.pml` shows only that a proved start *is* a pause.
It passes with folders and marks put back, cut logs, reboots, snapshots and two processes, and fails when any one check is taken out.

## What else was weighed

None of these was built.

| option | why not |
|---|---|
| Treat the proof as an automatic `release`, in a new incarnation | This was the first plan. But the node may have run elsewhere in between, from a backup. Its one peer would know, and would overwrite that with the new incarnation before answering. With the old incarnation kept, the crash vectors catch it as they catch any twin. |
| A flag that is saved at a clean shutdown | It says nothing after `kill -9`, and is in every backup that is made of the stopped node. |
| The kernel's boot id alone | A folder can be put back within one boot. |
| A second process that keeps the mark, and watches the clock for gaps | It would also catch a restore that sets the counter forward. But service managers and containers end it with the node, which is just when it is needed. |
| Excuse only the peer that the last process already knew to be down | Two uses of one proof would then meet at the same remaining peer, with no clock. But it does nothing if both nodes go down together, or for a snapshot of a running node. |

## What cannot be told

This now holds only where [no master remembers](bugs/counter-set-forward.md) the undone time.

B and A confirm a transfer that C misses, and A goes down. B's machine, with its memory, is put back to a moment before that transfer, and its host sets the counter to the present.
In the other run B's machine was paused at that moment, and there was no transfer. B and C see the same bytes in both. A node that is *running* in the snapshot has always had this limit, whatever the counter does,
since it never starts. The mark extends it to a node that is started after such a restore, on such a host. `--ignore-mark` gives the proof up for operators who do that.
We have not tried a real hypervisor's snapshots. The simulator and the model stand in for them.

## The price

- A start that has a mark waits for its clock, for a second at most.
- The two clocks may drift apart by 100 ms in eight minutes at the worst, so a process that was down for longer may have no proof. It then waits as before.
  After 500 s it has none, because [a release on another machine](reviews-of-replication.md#eighth-round) must be able to wait a mark out.
- Under stock servers the referees are peers, and two counters can drift 100 ms apart in 250 s. The peer then [looks new](bugs/new-referees.md). Beside a dead voter, a process that was down meanwhile then recovers, and its groups wait for that voter or for `release`.
  That falls short of the promised eight minutes: `known_bug_a_restart_after_minutes_of_drift_waits_for_a_dead_voter`. No mend was tried, since to allow for more drift [has hidden a restore](bugs/new-referees.md#found-later).
- A mark takes one page of memory. `meridian down` removes a local cluster's, and any start removes those that have not been written for a day.

## How it was checked

`sim/tests/membership/marks.rs` puts the only copy of a commit at stake, and loses it with `--without mark-log` or `mark-time`. A third of the seeds keep the mark in most crashes, and restore the memory with half of their old disks.
On real processes, `cluster/faults.rs` puts an old folder back with no mark, with the present one, and with the mark of its time. In `chaos`, a node that is killed or given an old disk keeps its mark.

With 6 nodes at 5,000 transfers a second, one was killed, and two seconds later another was killed and started again. Nothing was missed, and the longest wait was 1.6 s. That is one run, on a very busy shared VM.
