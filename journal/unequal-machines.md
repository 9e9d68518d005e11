# Equal machines are not equal, and 1,400,000 a second on 48 of them

**Problem.** A node of 48 carried 66% of what a node of 12 did, and the best run at 48 repeated once in four. Runs here are `peak` with 40M wallets on VMs of
2 cores, for 7 or 8 s, once each. [scale.md](runs-on-many-machines.md) has the measurements proper.

**How we knew where to look.** With 48 processes on one machine at 480,000/s, the two hot wallets' leaders used 0.62 cores each, and the others 0.34.
And the same small job took between 0.06 and 0.26 s on
50 VMs of one kind. In a run that failed at 1,100,000/s, the merchant's leader was on one of the slowest.

| 48 nodes | offered/s | p50 / p99 ms | packets in, each second, on the median VM |
|---|---|---|---|
| A starved leader gives up even a hot group; one packet a wave with each client | 1,100,000 | 113 / missed 2.5M | 4,756 |
| | 1,300,000 | 80 / 462 | 4,631 |
| Hot groups on the fastest nodes; shared reads; no sweep of young guests | 1,300,000 | 76 / 152 | 5,013 |
| | 1,400,000 | 88 / 3,760 | 5,473 |
| A linger of 7 ms, and 8 client connections for 12 | 1,400,000 | 80 / 287, 80 / 633 | 4,179, 3,697 |
| **Slow nodes are dealt fewer groups** | 1,400,000 | 75 / 138 | 4,244 |
| | 1,550,000 | 86 / 466 | 4,638 |

Each row has the ones above it. Several changes share a row, so their gains are not known apart.

## Who goes where

- **Fleeing, which is gone.** A leader forecast a follower's load in proportion to work. A hot group's work is cheaper than it counted for, so no follower ever looked better.
  So a full lane left for a peer that waited much less for a core. No run on VMs showed that alone, and [it was removed](pruning.md#lending-and-fleeing). The forecast has gone too:
  a lead now moves only when [its node is far later than its peers](health.md), and not for load. The runs on this page had both.
- **`rebalance` measures speed**, as a lane's time in turns for each record. A fixed benchmark in each node was the other way. It would miss what matters most here,
  which is memory and other guests, and the counters were there already. A node with a hot group cannot be compared with the others, so a hot group is placed by speed only once.
- **A slow node's handicap is a pin** that counts as several groups. A weight that could change would be cleaner, but weights are part of the history that
  every node replays, and pins already do this. It measures for seconds, so another guest's burst can earn a node a handicap until the next measurement.

## Less for a hot leader to do

- **Shared reads.** A wave's reads have one timestamp, and a fifth name the merchant. A front now asks twice a wave, not dozens of times. The first version gave the shared
  question an id of its own, and `bounded_recovery.rs` failed: once its reads were sent again, it took one more place at the leader. It now goes under one of theirs.
- **The sweep** looked at every guest twenty times a second, which was 7% of the fee wallet's leader. It now walks the open Prepares, which are in order of age, and stops at the young.

**Not built.** One Prepare for all of a coordinator's credits to a hot wallet in a wave would, by our estimate, be about 11 for 1 at this size. It is the next step, and a rewrite of the participant and its recovery.

## Packets again

A node's sockets, counted one by one, showed what the totals had hidden. Clients were over a third of its packets, and on one such link 504 of the 1,277 that it sent in a second only acknowledged.
A pressed node now answers once a wave, and asks its clients to send no oftener. On 12 nodes at 400,000/s that took the median VM from 5,411 packets and 1.26 cores to 3,846 and 1.04.
Replication was another third: every group proposed in nearly every turn. The longer linger halved the entries.

Links between regions now get a quarter of a near link's share of the budget. On one machine with the thrifty cadence, 12 nodes at 120,000/s went from 97.8 to 90.8 ms at p99 within
a region, in one pair of runs. On VMs three pairs showed no gain through the noise.

## Wrong guesses

- *Fewer groups* (96 for 288) cut entries by two thirds, and CPU by 7%. *Longer waves* (20 ms) saved nothing. Both were on one machine. A pace of 4 ms on 12 VMs left the nodes' CPU where it was.
- *Brisker steps cut the tail across regions.* On VMs of 2 cores p99 went from about 90 ms to 104 with the brisk cadence, 111 without waves and 115 without the linger too, because the VMs
  were then throttled. What met the target was VMs of 8 cores, which stay brisk by themselves.
