# One disk that is slow or hangs

**The problem.** When one node's disk hung, its shards stalled for as long as it did, although each had two healthy replicas that could reach
each other. `meridian status` said that every group was whole. A disk that took 100 ms a sync set the p99 of the whole cluster, since most transfers touch several groups.

**The cause** was one line of the Raft library. The two followers did commit each entry, and the leader knew it. But the library hands out an entry to be applied
only once it is on the replica's own disk too. The leader went on sending heartbeats, so nobody took its place.

## The options

| option | what speaks for it | why not, or why so |
|---|---|---|
| Detect the disk, and move the lead | No change to replication. | It needs a threshold below 100 ms to help with the slow disk, and this VM's healthy disk stalls for that long. Everything waits until it has fired. Not built. |
| End the process when a sync is overdue | The simplest. | A stall of storage that all nodes share would end them all, and rule 4 then needs every one back. Not built. |
| Apply on any two disks | No threshold bears on a commit. | **Chosen.** It leaves reads of old history, and memory. |

So the lead still leaves a disk that has *stalled*, after 500 ms, but no commit waits for that. A disk at 100 ms a sync never comes to it.
Followers apply ahead of their disks too. That made the change to the library a deletion, and a leader that is deposed is such a follower anyway.

`models/unsaved.pml` came first. It holds in 5,501,737 states, and each of seven planted faults is caught.

## What else had rested on "applied means saved"

- **The cache of entries** dropped what was applied, and would then have looked for it on a disk that did not have it. It now keeps what is not synced.
- **A removed replica is erased** once every voter says that it has applied the removal. A voter could now say so with nothing on its disk, and the group was
  then left with two copies. It now answers no poll until the change is synced. Without that rule the simulator's check of erasures fails the story in `sim/tests/sick_disk.rs`.
- **A checkpoint could get ahead of the log.** The real store writes its manifest through the log's own queue, so there it takes a race. A start already coped, since a copied
  checkpoint is ahead too. Our first two tries at a test never came to that case (`checkpoints_ahead` stayed 0): with a tiny limit a checkpoint begins at once, and holds only what was written before the disk stalled.

## What else waited for the disk

- **The log's queue** took 16,384 jobs and then blocked the lane, and with it the thread that serves all peers. The lane now bounds the bytes that it has there, and never waits.
- **Log lines** went straight to standard error from a lane, and a handover writes one. They now go through a queue.
- **Answers to heartbeats,** and a record in the library for each, piled up behind the unsynced write without a limit.
- **Starting, installing and erasing a replica** are calls that wait. They are put off while the disk has stalled.
- **The keys** were read from their files on the thread that serves metrics and SIGTERM.

The time that is proved past and the cluster file already had threads of their own. `meridian fault NODE hang-disk` blocks every open, write, rename, sync and cold read of the store,
and the log lines, so the cluster tests would hang on any other such call in the store.

## The figures

`peak` at 120,000 a second with 100,000 wallets, on 6 nodes of one lane, on 9 cores of a shared VM whose one disk other work was using too. The fault lasts for 20 s.
It is put in from outside, by a preloaded library that delays `fsync`. Each p99 is the median of single seconds, in ms.

| | p99 before | p99 during | longest wait | missed | `status` says |
|---|---|---|---|---|---|
| hung, before | 14.0 | no answers | 10,354 | 4,222,151 | every group is whole |
| hung, first run | 19.8 | 17.7 | 2,495 | **158,581**, all after the disk had healed | node0 has a disk that has hung for 15 s |
| hung, second run | 11.3 | 12.5 | 41 | 0 | the same |
| 100 ms a sync, before | 11.9 | 245.8 | 510 | 0 | every group is whole |
| 100 ms a sync | 15.1 | 18.9 | 56 | 0 | node0 has a slow disk: a sync takes 101 ms |
| hung, with the leads spread (see below) | 11.7 | 12.0 | 40 | 0 | node0 has a disk that has hung for 15 s |
| 100 ms a sync, likewise | 20.5 | 13.2 | 43 | 0 | node0 has a slow disk: a sync takes 101 ms |

Before the leads were spread, and with `meridian fault node0 hang-disk`, three runs on 6 nodes and one on 3 missed nothing, and their longest waits were 52 to 79 ms. Two earlier runs on 3 nodes with 2M wallets
missed 89,396 and 85,571, also after the healing. In the second of those the cluster was already seconds behind while the disk still hung.
One more on 3 nodes, with no memory for filters, fell behind during the fault and missed 460,402.

Across three regions 60 ms apart, p99 went from about 83 to 142 ms for a hung disk and to 146 for a slow one, which is one round trip. The longest waits were 474 and 191 ms, and nothing was missed.
A hung disk's groups are then led from abroad. A slow leader stays, but cannot tell its followers in time that it has an entry, so none votes in its place.

`meridian sim --load peak --nodes 6 --rate 120000 --seconds 14 --sick 0,2,5,disk=hung` shows the same without noise: p99 goes from 6.8 ms to at most 9.0, and to 8.9 with `disk=100`.

**The runs that missed.** All of a sick node's leads went to the one peer that was next in line. On 6 nodes its lane went from about 40% busy to between 50 and 68%, while the others stayed as they were. After the healing it
also feeds the catching up, which added 5 to 15 points. On 3 nodes it reached 94%. In the runs that missed and whose counters we have, that peer alone refused, as overloaded. So we take it that it had no room.
We had guessed that reading the old entries was dear. A profile of that peer showed no function that grew by one point.

A sick node's leads are now spread over its followers. On 6 nodes the two were then 55 and 49% busy, and nothing was missed. **Two things still miss the aim.** Three nodes of one lane have no room for 120,000 a second
on two of them on this VM: the one run since missed nothing, but had a wait of 2,081 ms. And the first seconds of catching up can still double p99: it was 52 and 56 ms for two seconds in one run on 6 nodes, when syncs
on the shared disk took 2 ms in place of 0.5. In the other run it reached 22 ms.

**The healthy tail hardly moved.** We expected a gain from waiting for the quickest two disks of three. In the simulator p99 went from 8.18 to 8.17 ms with syncs of 0.25 ms, and from 13.6 to 13.3 with 3 ms.
The leader's own sync begins a hop before its followers', so it is seldom the last. On one host all nodes share a disk, so nothing can be seen there. Disks that stall apart from each other should gain more, and we have not measured any.

**When all disks are slow alike** no lead moves, at 100, 300 or 600 ms a sync. At 600 ms most requests were not served. We blamed the lease, but [it was admission](second-pruning.md#the-changed-tests), and is mended. The version before could not open its wallets with such disks either.

The engine grew by about 130 lines and three constants. The stalled disk is a new input to the rule that a slow store already had, and no new mechanism.

## Telling the truth

A leader counted as serving for as long as it had a tenure. It now reports when it has waited over a second for a commit, and a survey also counts the voters whose disks hang, which an idle leader cannot know.

- **One hung disk does not fail `status`,** since every shard commits. It keeps the cluster from being `whole`, which is the word that it is safe to stop another node.
- **A slow disk is only named.** Otherwise a cluster on slow disks could never be `whole`.
- **There are two health checks.** If a load balancer dropped every node that has a stopped group, one such group would take a cluster of three off the air. So the `Ledger` service's check speaks only of the front.
