# Where the time goes

The main job is `peak` at 1,200,000/s on a billion wallets and 18 nodes of 8 cores, in three regions 60 ms apart. The merchant's region is cut off after 39 s, and returns 40 s later. The load lasts 153 s in the first two tables, and ten minutes in the newest.
[scale.md](../docs/scale.md#to-repeat-it) has the commands. `scripts/record.py` samples every machine and node, and `scripts/timing.py` makes the tables.

## The questions for several machines
One host cannot hold a billion wallets three times, nor carry 1,200,000/s across regions. So 18 machines are asked:

1. In the main job, what are the machines doing, and what do they and the requests wait for?
2. Does the merchant's region come back under that load, and what does its return cost?
3. At what rate does something give way, and what?

The run of ten minutes asks them three more:

4. Does the rate hold once the filters cover only a tenth of the ids, with a feed consumer, and when the region was away for two minutes?
5. Which of the waits for company make up the 40 ms that a transfer spends beyond its round trip, and what does each cost to remove? One host has neither the tunnel's price for a packet nor the cores.
6. Do three runs of three hold?

## Ten minutes
Ids are random, `--filter-mib` covers a tenth of them, and one host reads the whole feed. The region is away from second 240 to 360. Every run's six histories were checked together, and no answer was wrong.
**The target is missed.** We meant to run 1,200,000/s three times. The first missed, so the other two looked for a rate that holds. 600,000/s did, once, with a longest wait of 1.8 s.

| build | processors | offered/s | missed | medians: transfers, reads | nodes' cores | stolen from a node: mean; worst second |
|---|---|---|---|---|---|---|
| A rehearsal: `everyday`, `1c42e2b4` | not noted | 1,200,000 | **4,573,770** | 117, 157 | 43 | 0.9; 7.0 |
| Release, `e33a6057` with [handovers to peers on probation](health.md#a-starved-leader-among-peers-on-probation) | Zen 3 | 1,200,000 | **2,521,919** | 119, 143 | 49 | 0.5; 5.8 |
| The same | the same VMs | 900,000 | **7,883,908** | 123, 155 | 43 | 0.7; 6.6 |
| `everyday`, `c96835b2` | the same VMs | 600,000 | 0 | 110, 123 | 38 | 0.6; 5.8 |

The tables are of the second row. Their limits are counted as [below](#the-first-table-at-84d7a26e).

| phase | the limit, s | half, 90% and all done, s | computing | sending | network stack | disk | stolen | idle | lanes: running, waiting for a core |
|---|---|---|---|---|---|---|---|---|---|
| start | 0.5 | 3, 3, 3 | 1% | 1% | 5% | 0% | 4% | 89% | 0%, 0% |
| opening the wallets | 1.7 | 31, 31, 31 | 22% | 3% | 15% | 4% | 7% | 48% | 26%, 6% |
| load | 603.06 | 604.5, 604.5, 604.5 | 26% | 4% | 20% | 6% | 6% | 39% | 33%, 15% |
| failover | 0.25 | all within 1.6 | 31% | 3% | 20% | 8% | 7% | 30% | 37%, 20% |
| catching up | 3.9 | 63, 110, 110 | 17% | 3% | 17% | 10% | 17% | 36% | 21%, 12% |

| | the limit | before the cut | failover, 5 s | region away | catching up |
|---|---|---|---|---|---|
| decided/s | about 40M | 1,212,000 | 1,113,000 | 1,208,000 | 1,211,000 |
| missed/s, with reads | 0 | 188 | 60,000 | 14,600 | 2,600 |
| a typical second's median, ms | 62 | 115 | 199 | 143 | 132 |
| its p99 of those answered, ms | 62 | 194 | 5,702 | 259 | 256 |
| mean time in the node, ms | 62 | 102 | 159 | 120 | 113 |
| of that, until it has a timestamp | 0 | 12 | 19 | 13 | 13 |
| of that, one sync; commit-wait | 0.2; 0 | 0.9; 0 | 1.0; 0 | 0.9; 0 | 1.0; 0 |
| CPU for a transfer and its read, µs | 2.1 | 42 | 43 | 33 | 44 |
| its frames; its writes to peers | 0.085; 0.085 | 1.73; 0.18 | 1.17; 0.12 | 1.03; 0.09 | 1.28; 0.13 |
| its bytes to peers; to disks | 136; 410 | 520; 758 | 384; 710 | 332; 728 | 514; 1,264 |
| handovers | | 21 | 2 | 14 | 39 |

**Why the last were last.** Only catching up has a tail. The slowest returning nodes took 110 s against a median of 63, and the last of them lost no more to other guests than the rest. We did not trace that.
The misses came in six bursts of 5 to 12 s. One was the failover. In the largest, one survivor lost 4.3 cores while it led six groups, and its only partner was full too.

**What stands in the way.**
1. **One slow leader makes healthy lanes refuse.** At 900,000/s two machines lost over half of their cores, and 7.4M requests were missed in 14 s. Nodes whose busiest lane was a third full refused 8,000 to 24,000 a second as `lasting`, and the clients then gave up their excess.
   By the code, a lane has one count of strain for all its leaders, so a queue for a slow one can make it shed the others' queues too. We did not show that this was the cause, and no test pins it. This is the first thing to mend.
2. **A starved node keeps its groups for too long.** There it took 12 s, since a busy node lends to another region only if it is three times as full. The rehearsal found another cause, which is mended.
3. **Most of the cost is not for the rows.** Half the load took three quarters of the CPU. On other VMs, 400,000/s took 29 cores and 1,200,000/s took 49. A frame carries about seven messages, and the lanes' profile is flat.
4. **A partition of the feed tops out.** Six partitions read about 135,000 events a second each, and ended 270 s behind. Eighteen read about 65,000 each and fell 111 s behind, but kept up at 900,000/s.

The age of the ledger did not show. The rehearsal's last 100 s had its best median, with 120M transfers on each node. The filters on disk were in the page cache, though.

### The waits for company
The median is 40 ms or more over the round trip, and every wait in a node is a part of its period of 12 ms. So we changed them under load, for 8 s each, by switches in a file (commit `bb37d7c8`, taken out by the next).
These VMs lost 1.5 cores each to other guests, and the worst 5.5. Each figure is from one run, on 40M wallets.

| period, ms | other changes | at 400,000/s: median ms; nodes' cores | at 1,200,000/s |
|---|---|---|---|
| 12 | none: clients wait 4 ms between batches | 118; 29 | 147; 49 |
| 12 | clients wait 1 ms, as in all rows below | 118; 29 | 139; 48 |
| 12 | no gap between packets to a peer | 123; 30 | 147; 48 |
| 12 | that, and most other waits halved | 116; 34 | 158; 52 |
| 6 | | 108; 36 | 153; 56 |
| 6 | no gap | 111; 36 | 148; 56 |
| 6 | no gap, and shorter waits | 113; 40 | 168; 57 |
| 3 | | 108; 42 | 163; 59 |

**Wrong guess:** that 20 ms lay in those waits. A shorter period gains 10 ms at a third of the load, and nothing at the full load, where it also missed far more. The threads wait for cores, so more wake-ups undo what shorter waits gain. The waits stay.
A lower priority for the nodes, to favour the tunnel, changed nothing. Three lanes took 35 cores and four 39, but both missed more than six.

## The second table
This is a release build with a day's work on the rows' path and on rounds, in the same shape. **The job held.** It confirmed 1,134,000/s and missed nothing, and the longest wait was 1.6 s. The six histories were checked together, and no answer was wrong.
It is one run, on another set of VMs. Other guests took 2 to 23% of a machine, and 9% on average, **so much of the difference from the first table is the machines.** Its limits are counted in the same way.

| phase | the limit, s | half, 90% and all done, s | computing | sending | network stack | disk | stolen | idle | lanes: running, waiting for a core |
|---|---|---|---|---|---|---|---|---|---|
| start | 0.5 | 5, 5, 5 | 1% | 1% | 5% | 0% | 5% | 88% | 0%, 0% |
| opening the wallets | 1.7 | 30, 30, 30 | 19% | 3% | 12% | 4% | 10% | 52% | 23%, 5% |
| load | 153.06 | 154.0, 154.0, 154.0 | 20% | 3% | 18% | 4% | 9% | 47% | 31%, 9% |
| failover | 0.25 | all between 0.3 and 0.9 | 25% | 3% | 18% | 4% | 9% | 40% | 34%, 10% |
| catching up | 1.3 | 25, 27, 27 | 14% | 3% | 15% | 8% | 10% | 49% | 20%, 6% |

| | the limit | before the cut | failover, 5 s | region away | catching up |
|---|---|---|---|---|---|
| decided/s | about 40M | 1,210,000 | 1,204,000 | 1,215,000 | 1,210,000 |
| a typical second's median, ms | 62 | 101 | 124 | 109 | 113 |
| its p99, ms | 62 | 163 | 213 | 190 | 201 |
| mean time in the node, ms | 62 | 89 | 103 | 93 | 95 |
| of that, until it has a timestamp | 0 | 9 | 9 | 8 | 9 |
| of that, one sync; commit-wait | 0.2; 0 | 0.7; 0 | 0.7; 0 | 0.7; 0 | 0.7; 0 |
| CPU for a transfer and its read, µs | 2.1 | 32 | 27 | 25 | 35 |
| its frames; its writes to peers | 0.085; 0.085 | 1.80; 0.18 | 1.26; 0.12 | 1.19; 0.10 | 1.36; 0.14 |
| its bytes to peers; to disks | 136; 410 | 487; 645 | 348; 503 | 316; 707 | 570; 1,483 |
| handovers | | 4 | 0 | 2 | 30 |
| groups that a serving node leads at the end | 6, or 9 | 6 | up to 12 | up to 12 | 4 to 8 |

Over the whole run the median transfer took 107 ms and its p99 254. For reads they were 130 and 484. The decided include the 1% that are sent twice.
Of the 101 ms before the cut, 12 passed outside the node, 9 before the timestamp and 60 in the round trip. The other 20 were rounds and hops.

**Why the last were last.** No phase has a tail of machines. All wait for the same elections, or the same client. The returning nodes took 22 to 27 s, at the pace that their leaders allow them, and the last had only 4% stolen.

**The two builds on the same machines,** once each, for 12 s on 40M wallets with no fault:

| | missed | nodes' cores | the generators' medians, ms |
|---|---|---|---|
| `84d7a26e` | 1,248,000 | 47 | 119 to 134 |
| this build | 0 | 38 | 115 to 187 |

**What stands in the way.**
- A transfer still costs 15 times its limit, and 1.8 frames. The tunnel takes nearly as much CPU as the lanes and the API together.
- Reads are slower than transfers: a third block, and 40% move up.
- The region's return raised the worst second's p99 from 190 ms to 578, in the seconds in which its groups were handed back. Catching up itself cost little.
- Survivors lead 6 to 12 groups each, since a group can go only to its own followers. Hot groups still do not move apart by themselves.
- We did not push this build past 1,200,000/s, nor run it for ten minutes. A generator would then need about 25 GB for its history and the excerpts.

## The first table, at `84d7a26e`
**The job did not hold.** It confirmed 826,000/s, and missed 99M of 360M transfers and reads. The six histories were checked together, and no answer was wrong.
This is one run, with six lanes and six groups on each node. The machines were shared VMs of Zen 4, whose network is a tunnel in user space. Other guests took 0 to 49% of a machine's cores, and 22% on average. [Earlier runs](nations-peak.md) lost half as much, and held this rate twice in three.

The shares are of all the cores of the phase's machines, until 90% of them were done. *Sending* is the node's own thread for peers. The *network stack* is the tunnel and the kernel's threads.

| phase | the limit, s | half, 90% and all done, s | computing | sending | network stack | disk | stolen | idle | lanes: running, waiting for a core |
|---|---|---|---|---|---|---|---|---|---|
| start | 0.5 | 5, 5, 5 | 1% | 1% | 5% | 0% | 11% | 81% | 0%, 0% |
| opening the wallets | 1.7 | 47, 47, 47 | 19% | 3% | 11% | 3% | 22% | 43% | 23%, 9% |
| load | 153.06 | 154.7, 155.4, 155.4 | 27% | 3% | 14% | 5% | 22% | 30% | 34%, 24% |
| failover | 0.25 | all between 0.6 and 2.0 | 34% | 3% | 16% | 3% | 19% | 25% | 39%, 24% |
| catching up | 1.3 | 35, 60, 60 | 20% | 3% | 12% | 7% | 26% | 31% | 26%, 19% |

| | the limit | before the cut | failover, 5 s | region away | catching up |
|---|---|---|---|---|---|
| decided/s | about 40M | 1,025,000 | 450,000 | 848,000 | 827,000 |
| missed/s, with reads | 0 | 362,000 | 1,412,000 | 746,000 | 769,000 |
| a typical second's median, ms | 62 | 202 | missed | 285 | 286 |
| its p99 of those answered, ms | 62 | 517 | 9,765 | 1,729 | 606 |
| mean time in the node, ms | 62 | 174 | 211 | 205 | 204 |
| of that, until it has a timestamp | 0 | 24 | 26 | 27 | 29 |
| of that, one sync; commit-wait | 0.2; 0 | 1.5; 0 | 1.4; 0 | 1.6; 0 | 1.5; 0 |
| CPU for a transfer and its read, µs | 2.1 | 54 | 89 | 47 | 60 |
| its frames; its writes to peers | 0.085; 0.085 | 1.31; 0.14 | 1.48; 0.17 | 0.92; 0.09 | 1.14; 0.13 |
| its bytes to peers; to disks | 136; 410 | 460; 713 | 466; 575 | 311; 690 | 510; 1,257 |
| handovers | | 17 | 0 | 4 | 49 |
| groups that a node leads at the end | 6, or 9 | 1 to 11 | 0 to 13 | 0 to 15 | 0 to 12 |

Over the whole run the median transfer took 259 ms, and the slowest 1% were missed. Of those answered, the median took 211 ms and the p99 2.4 s.

**How the limits were counted.**
- *The load* is offered on a schedule, so it cannot end before one round trip after its last request. What the hardware limits is the rate.
  A [prototype](sections.md) with the same protocol takes 2.1 µs for a transfer and its read, so 144 cores would carry 68M/s. It writes 410 bytes, and the slowest disk took 0.87 GB/s from `dd`, so 18 such disks carry about 40M/s. We did not measure the tunnel's limit.
- *A request* needs one round trip to another region, a hop to the node and a sync.
- *Frames:* 18 nodes send four to each of 17 peers in a round of 12 ms.
- *The start* is a handshake and an election, or eight round trips. *The failover* is a missed heartbeat's worth of silence, a vote and a commit, or four.
- *Opening* writes 9 bytes for each of a node's 167M wallets, to the slowest disk. *Catching up* does the same with the 164 bytes of log for each of the 7M transfers that a node has missed.

**Where a request's time goes.** Before the cut it took 174 ms in the node. Of those, 24 passed before it had a timestamp, 60 were the round trip and under 2 a sync. The other 90 were spent in queues and rounds on its way. At 500,000/s, on the same machines, the 174 were 126 and the 90 were 42.

**Why the last were last.**
- *Start and failover:* all waited for the same elections. The recorder's own question took 1.4 s during the failover, so it cannot tell them apart.
- *Opening:* one client opens the wallets in order, over all groups at once. So all nodes end together, at the pace of the slowest, with 43% of the cores idle.
- *Load:* a transfer needs two or three groups and a read two, so the slowest machines set everyone's pace. Five machines lost 35 to 49% of their cores, while four others lost under 8% and had three cores idle.
- *Catching up:* the last was the slowest machine, with 55% stolen against a median of 24%. The others took 28 to 38 s.

**What gives way.** 1,200,000/s was itself past the limit here, so the second run went down, to 500,000/s. (It was meant to be 600,000, but one generator of six was still reading the used ledger.) The nodes kept up through the cut and the return, and the region was whole after 20 s. That run's own reports were not fetched, so its misses are unknown.

1. **The cost follows the frames.** 108 fronts talk to 108 groups, so a message has one or two rows. At 500,000/s a transfer costs 2.1 frames and 78 µs, so half the load takes three quarters of the CPU.
2. **The fast path is often left.** Across regions 44% of reads move up and 28% are unpacked, as are 23% of calls.
3. **A slow machine's groups can only go to its two partners.** One node came to lead 18 groups while others led none.
4. **A change of leaders is a cliff.** After 24 elections in the 115th second there were 2.6M resends, every row was unpacked, and the rate halved for 5 s.
5. **Disks are no limit.** They were written at under 5% of their speed.

## On one machine
Three nodes in one region, at the same commit, in single runs:

| `peak` | CPU for a transfer and its read |
|---|---|
| 600,000/s on 40M wallets, with 4 lanes and 12 groups | 20.4 µs: lanes 12.6, API 3.5, checkpoints 1.9, peers 1.5, log 0.8. 19% is in the kernel. The median is 11.5 ms, and the p99 27. |
| 250,000/s on 10M wallets, with 1 lane and 3 groups | 9.7 µs: lane and peers 6.1, API 1.5, checkpoints 1.1, log 0.7 |
| The prototype, at 600,000/s on 40M wallets | 2.1 µs: lane 1.44, history 0.37, log 0.16, merges 0.15 |

## Fewer lanes and groups
The table blames frames, whose number is the fronts times the groups. On one host fewer lanes are cheaper, but there the hot group's leader soon fills. So 18 machines are asked which shape suits them, and then for the table again.

These are single runs of 12 s at 1,200,000/s on 40M wallets, with no fault, on one set of VMs. The build is an `everyday` one from between the two tables. Each generator checked its own history.

| lanes, groups | nodes' cores | frames/s | writes to peers/s | missed, of 29M | the generators' medians, ms |
|---|---|---|---|---|---|
| 3, 54 | 36 | 720,000 | 146,000 | 458,000 | 104 to 155 |
| 6, 108 | 44 | 1,511,000 | 148,000 | 75,000 | 115 to 190 |
| 4, 72 | 41 | 952,000 | 139,000 | 315,000 | 120 to 181 |

Half the lanes save half the frames and only a fifth of the CPU, and miss more. So frames are a smaller part of the cost than we took them for, and the shape stays.

## The questions for 0.6.0
1. Where does the time go with 108 groups, and with 36 on the same machines? One host has neither the tunnel nor the cores.
2. What do the changes of 0.6.0 gain there, in turn with 0.5.0?
3. Does 1,200,000/s hold for ten minutes, through a region's loss and return, with the feed read?
4. What does a power cut of all nodes cost?

### Before the work, at `8153ca31`
One run each, in turn on the same VMs: 103 s at 1,200,000/s on a billion wallets, with the feed read in 18 partitions. The merchant's region is away for 25 s from second 50. Each run's six histories were checked together, and no answer was wrong.

| | the limit | 108 groups | 36 groups |
|---|---|---|---|
| start: half, 90% and all done, s | 0.5 | 3, 3, 3 | 4, 4, 4 |
| opening the wallets, s | 1.7 | 30, 30, 30 | 47, 47, 47 |
| failover, s | 0.25 | 1.7, 1.7, 1.7 | 2.1, 2.1, 2.1 |
| catching up, s | 0.8 | 18, 19, 19 | 19, 39, 39 |
| under load: computing, sending, network stack, disk, stolen, idle, % | | 24, 4, 20, 5, 5, 43 | 16, 3, 20, 5, 3, 52 |
| lanes: running, waiting for a core, % | | 33, 12 | 24, 4 |
| before the cut: CPU for a transfer and its read, µs | 2.1 | 41 | 29 |
| its frames; its writes to peers | 0.085; 0.085 | 1.74; 0.18 | 0.58; 0.17 |
| a typical second's median and p99, ms | 62 | 108, 187 | 103, 133 |
| whole run: medians of transfers and reads, ms | 62 | 114, 146 | 108, 122 |
| missed in the failover; as the region took its groups back | 0 | 55,000; 41,000 | 0; 82,000 |
| times that a node fell sick | 0 | 61 | 9 |
| the feed behind: median, most, s | | 0.6, 21 | 24, 56 |

**Why the last were last.** Only catching up has a tail. With 108 groups its last node had 18% stolen, and with 36 we found no such cause.
**What it told us.** A third of the groups saves 30% of the CPU, but none of the writes, which the tunnel's cost follows. Most misses come when groups are handed back: 21 in one second, to nodes that then read 160% full. After the cut, survivors led from 0 to 18 groups.

### After it, at `a0ee03c4`
This is the run of ten minutes, with 36 groups, on other VMs than the table above. The region is away from second 230 to 350. No answer was wrong. [scale.md](../docs/scale.md) has the runs in turn with 0.5.0, and the restart of all nodes.

| phase | the limit, s | half, 90% and all done, s | computing | sending | network stack | disk | stolen | idle | lanes: running, waiting for a core |
|---|---|---|---|---|---|---|---|---|---|
| start | 0.5 | 4, 4, 4 | 1% | 1% | 4% | 0% | 2% | 92% | 0%, 0% |
| opening the wallets | 1.7 | 45, 45, 45 | 15% | 3% | 10% | 3% | 8% | 60% | 19%, 2% |
| load | 603.06 | 605, 605, 605 | 17% | 3% | 16% | 5% | 10% | 48% | 29%, 7% |
| failover | 0.25 | all within 1.5 | 22% | 3% | 16% | 8% | 10% | 40% | 27%, 9% |
| catching up | 3.9 | 76, 102, 102 | 13% | 4% | 15% | 9% | 10% | 49% | 18%, 4% |

| | the limit | before the cut | failover, 5 s | region away | catching up |
|---|---|---|---|---|---|
| missed/s, with reads | 0 | 0 | 0 | 127,000 | 117,000 |
| a typical second's median, ms | 62 | 108 | 175 | 150 | 142 |
| its p99 of those answered, ms | 62 | 184 | 889 | 255 | 313 |
| mean time in the node, ms | 62 | 94 | 149 | 113 | 111 |
| of that, until it has a timestamp | 0 | 8.5 | 14 | 9 | 10 |
| of that, one sync; commit-wait | 0.2; 0 | 0.8; 2.4 | 0.9; 0.5 | 0.7; 0.7 | 0.8; 1.0 |
| CPU for a transfer and its read, µs | 2.1 | 29 | 30 | 25 | 34 |
| its frames; its writes to peers | 0.085; 0.085 | 0.57; 0.08 | 0.38; 0.05 | 0.42; 0.04 | 0.50; 0.07 |
| handovers | | 5 | 4 | 6 | 30 |

**Why the last were last.** The last node to catch up had 14% stolen, against a median of 11%, which does not explain its tail.
The misses came in two bursts: 886 in seconds 286 and 287, and 26.6M from 334 to 366. From 336 to 357 one survivor's machine had up to seven cores waiting for its disk, whose writes were 1.5 s late. Two other survivors lost 1 to 5 cores to other guests throughout.
Neither the failover nor the later hand-back of the groups missed a request, as both did before.

**What stands in the way.**
1. **A stalled disk beside a lost region** stops that node's groups, which have no third voter left. But they are a sixth of all, and up to 70% of the requests were missed. `shed_for_delay` reached 2.9M a second. We did not trace why, nor whether the merchant's group was among them. The misses also began two seconds before the disk's first waits. [It was traced later](beside-a-stopped-group.md).
2. **The code saves only 8% of the CPU at 108 groups.** The rest of the gain is from having 36. Messages still [follow the pairs of groups](small-sections.md), and the lanes' profile is flat.
3. **The median is still six hops,** and now 2.4 ms of waiting for far clocks. Overlapping the witnesses with the credits was not tried.
4. **Nodes fell sick 183 times,** mostly for moments and with no handover, on machines that did lose cores.
5. **The feed has no figure.** Its consumer treats a refusal as fatal, and ended in second 356.
