# Hubs and the beat

## The problem
600 real nodes missed requests at 120,000/s, with a p99 of 2 to 4 s. A transfer took 1 ms of CPU and nine writes to sockets, and a quarter of the load cost nearly as much.
Each node leads only 200 transfers a second, so by its own load it saw no need to batch. It had 28 links in [the grid](packets.md), and nearly every frame was a packet and a wake-up at each of up to three hops.

## The design
- **Hubs** replace the grid. A node hands every frame that is not for a replica or a witness to one hub. 600 nodes have 21, and under three such links for each node are in use at any size.
- **The beat.** In such a cluster the peers' thread wakes at most once in 3 ms on average, reads all its sockets, turns its lanes and writes. A quiet thread still wakes at once. A node that is busy enough to use hands has no beat.
- **Long rounds.** Across regions, a lane with 60 requests a second keeps rounds of 24 ms, so that it asks witnesses and syncs less often.

Frames and formats are unchanged. The engines already allow for frames that are lost, late or repeated, so no answer depends on any of this.

**When hubs fail.** A node whose hub is late or sick turns to its standby, and the other hubs send its frames there too. If both are down, it goes straight to its receivers' hubs, and is reached through a deputy or directly.
The router's test kills every node and every pair of 18, and all hubs of a region with and without their deputies. The living must then reach each other, and afterwards go back to their hubs.

The test of cut links found a loop. A hub whose link to a node was cut would not give a frame back to the standby that it came from, and its detour led round to itself. Now a standby sends on directly what a hub gives it.

## The questions for several machines
One host delays frames between regions on a thread of its own, whose wake-ups hide what we want to count. And 600 nodes under load do not fit on it. So:

1. Nine machines with 20 nodes each are asked what a node's 200 transfers a second cost with each beat and period, and what that does to latency.
2. Thirty are then asked whether that holds at 600 nodes, through faults.
3. That run left a killed node down by mistake. So thirty are asked again whether 600 nodes lose requests to a region's loss, and where the misses without a fault come from.
4. Nodes now wake less often when idle, so thirty are asked what the release's own code costs there.

## 180 nodes
These are single runs of 6 to 8 s at 36,000/s, in this order, on nine shared VMs of 8 cores. None missed a request, and each generator checked its own history. Figures are for one node and one second, and latencies are the range over the three regions.

| relays | beat, ms | rounds, ms | writes | turns | syncs | CPU, ms | transfers: median; p99 | reads' p99 |
|---|---|---|---|---|---|---|---|---|
| hubs | 6 | 24 | 1,002 | 245 | 117 | 151 | 136–176; 172–463 | 618–682 |
| grid | none | by load | 2,527 | 1,213 | 202 | 203 | 126–150; 225–355 | 339–398 |
| **hubs** | **3** | **24** | 1,342 | 476 | 118 | 168 | 124–137; 151–236 | 241–302 |
| hubs | 6 | none | 1,415 | 244 | 170 | 153 | 128–168; 164–313 | 434–531 |
| hubs | 4 | 12 | 1,394 | 367 | 173 | 172 | 121–149; 179–391 | 510–579 |
| hubs | 3 | by load | 1,726 | 469 | 220 | 181 | 127–172; 212–321 | 318–444 |
| hubs | none | by load | 1,470 | 1,096 | 183 | 197 | 152–191; 272–564 | 811–867 |
| **hubs** | **3** | **24** | 1,211 | 455 | 111 | 162 | 141–180; 257–470 | 563–628 |

One more run, with a beat of 1.5 ms, had under three quarters of the load in its counters, and is left out.

- **Hubs alone** save two fifths of the writes, and only 3% of the CPU. Without a beat, the links' old gaps of half a period still apply.
- **The beat** then saves 8% of the CPU at 3 ms, and **long rounds** 9% more.
- **The latencies say little.** The same setting gave the best row and one of the worst. Other guests took about half of one machine, which ran a hub.

**Wrong guess:** that the cost was the packets. Half the writes and two fifths of the turns save under a fifth of the CPU. On the one machine that we profiled, the peers' thread fell from 110 to 61 ms for each node, and the rest hardly moved.
A wake-up on these VMs finds cold caches, and a round still wakes the API's thread, the log's and the peers' several times.

## 600 nodes
Thirty such VMs ran 20 nodes each, with 40M wallets. Other guests took far more of them: on six, more than they ran. These are single runs, and each generator checked its own history and found no wrong answer.
The grid's is a release build of `84d7a26e`. The hubs' is an `everyday` build that also has other changes of the same day.

| relays | offered/s | missed | medians of transfers, ms | writes for each node | nodes' cores |
|---|---|---|---|---|---|
| *the target* | 120,000 | 0 | 120 | | 40 |
| hubs | 120,000 for 15 s | **19,981** | 277 to 314 | 1,281 | 95 |
| grid | 120,000 for 15 s | **703,068** | 617 to 908 | 1,789 | 102 |
| hubs | 60,000 for 45 s, with faults | **465,924** | 204 to 260 | 973 | 80 |

**These runs missed the target.** A node's writes are now the same at 600 nodes as at 180, and the cluster keeps up where it fell ever further behind. But it is slow, and takes over twice the cores.
Nearly all the first run's misses were in one region. We did not trace them.

In the last run a master lied from second 5, and a hub was killed at 13. Neither cost a miss. The worst second's p99 was 754 ms at the kill, among others of 330 to 830 before and after it.
The merchant's region was cut off at 27, and **by our mistake the killed node was still down.** So its groups had one replica of three, and about 1% of transfers were missed from then on. The other misses were reads, which we take to have waited for those groups' open Prepares.

## Two minutes through the faults
Another thirty VMs ran an `everyday` build of `d067ae75` at the full 120,000/s. A master lied from second 13. A hub was killed at 28 and started at 43, and the merchant's region was cut off from 74 to the end.
It is one run, with its three histories checked together. **Nothing was missed, and no answer was wrong.** The longest wait was 3.6 s for a transfer, and 4.0 s for a read.

| | *the target* | no fault | liar | hub down | hub back | region away |
|---|---|---|---|---|---|---|
| a typical second's median, ms | 120 | 192 | 182 | 178 to 186 | 189 | 219 to 231 |
| its p99, ms | 250 | 421 | 453 | 338 to 412 | 406 to 460 | 451 to 602 |
| nodes' cores | 40 | 96 | 95 | 94 | 95 | 76 |

The code was that of the runs above, as far as hubs go. These VMs lost 0.8 cores each to other guests, so we put the earlier misses down to the machines.

**Where the time goes.** The peers' threads took 56 cores, the API 14 and the log 12. The network's tunnel took 60 more, and its busiest thread on a machine was 85% full or more.
About 55 ms of the median passed outside the node. The generators' sending threads were over 90% busy too, with 200 connections or more each. The profile of a node is flat, and nearly half of it is the kernel.

**What we tried.** Each setting ran for 10 s within one run, by switches in a file (commit `bb37d7c8`, taken out by the next). The stolen time changed more than most settings did.

| setting | median, ms | nodes' cores |
|---|---|---|
| *First run:* as it is | 188 | 91 |
| Clients wait 12 ms between batches to a node, not 4 | 199 | 89 |
| That, and a beat of 6 ms | 202 | 80 |
| That wait, with groups that propose once a round, not twice | 198 | 87 |
| That wait, with four proposals a round and shorter waits in the node | 215 | 97 |
| *Second run, on other VMs:* as it is, while some nodes were badly starved | 212 | 94 |
| Clients send each request to the hub of its leader's block | 173 to 177 | 77 to 80 |
| The same to the hub's neighbour | 160 to 165 | 74 to 75 |
| To the hub, with rounds of 12 ms | 158 to 161 | 85 |
| To the hub, with a beat of 6 ms | 158 to 159 | 63 to 67 |
| To the leader again, with an API thread that sleeps up to 12 ms, not 3 | 157 to 162 | 85 |

Sending to hubs cuts the API's 14 cores to 5, and the trips to witnesses to a third. But it adds two hops, and the last row shows that the median gained nothing. The run's only misses, 1,664, came while the hubs' neighbours took the requests.
It would also need rounds on nodes that have no callers. So it stays out, for a tenth of the CPU. The longer sleep saved under one core of the API's 14.

**Wrong guess:** that clients' packets and witnesses were a large part of the writes. The nodes wrote to their peers as often as before.

## The release's own code
An `everyday` build of `c96835b2` had the same load and faults on other VMs, which lost 1.4 cores each. **It missed requests.** The histories were checked together, and no answer was wrong.
By our mistake we gave the machines back with only one generator's report, that of the merchant's region. It missed 779 requests, from 5 s before the cut to 22 s after it, and its median was 501 ms.
Before the cut the nodes took 100 cores, handed over 6 groups a second where the first run had 2, and sent about 30,000 requests a second again where it had 400.

That may be the machines or the code. So thirty are asked to run both builds in turn.
These ran in this order on one more set of VMs, for 27 s each with no fault. Each generator checked its own history.

| build | missed | the generators' medians, ms | nodes' cores | resends a second |
|---|---|---|---|---|
| `1de8a09e` | 84,513 | 377 to 410 | 98 | 173,000 |
| `c96835b2` | 0 | 265 to 312 | 98 | 22,000 |
| `1de8a09e` | 69,199 | 308 to 388 | 98 | 111,000 |
| `c96835b2` | 0 | 310 to 391 | 96 | 32,000 |

So the release is no worse, and the set of machines decides more than the build.

## What it costs
- **A hub takes twice the CPU of another node,** about 300 ms a second against 160.
- **A hub's death or slowness delays more requests** than another node's, since a seventh of a region's frames pass it. They wait no longer than for a dead leader.
- **Hubs bound a large cluster's rate,** where the grid spread that work over all nodes. We did not find the bound. No cluster of over 64 nodes has had a heavy load for each node.
- **Few callers wait longer** in a large cluster, by about 20 ms on a round trip of 60, once their node has 60 requests a second. That is by arithmetic.

A test in the simulator first had a guessed limit of 1,200 packets a second for each node. Its 27 and 54 nodes send 2,930 and 3,030, since they are too few for long rounds. It now only compares the two.

## Not built
- Sending each frame by two hubs, or again by the standby. Either would hide a hub's death, for twice the packets or a copy of each frame.
- The hub as its block's witness, which would save two links in use.
- Beats aligned to true time, with hubs a third of a beat behind their nodes. A frame would then pass all three hops in one beat.
