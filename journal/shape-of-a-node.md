# The shape of a node

## The problem
At 600,000/s the defaults of four lanes and 12 groups took 20 µs for a transfer and its read. One lane and three groups took 9.7 at 250,000/s, and could go little higher.
We took the difference for memory that passes between cores, since the profile's top was first touches of it.

## The method
The commit "node: try shapes of a node, behind switches" has each design behind a switch that can change while the node runs. Its `scripts/live.py` changes them every second of one run of `peak` on 10M wallets.
All is from release builds on a quiet 32-core VM, with every answer checked. A figure is the mean of two such seconds, in µs of CPU for a transfer and its read on three nodes, without the saving of history. **Under 5% shows nothing.**

## What a shape costs
At 200,000/s, with one thread for all of a node's lanes:

| lanes, groups | rounds of 3 ms | of 6 ms | so for a row | and for a node's round |
|---|---|---|---|---|
| 1, 3 | 12.0 | 9.3 | 6.6 | 1.1 ms |
| 1, 12 | 14.4 | 10.6 | 6.8 | 1.5 ms |
| 4, 12 | 19.1 | 12.9 | 6.6 | 2.5 ms |
| 4, 12, with a thread for each lane | 35.2 | | | about 5.7 ms |

**A row costs the same in every shape.** All the rest is paid for each round: in turns, frames, packets, syncs and wake-ups. The four threads woke 46 more times a round, at about 60 µs each.
The host moves a sleeping virtual core about, so a thread often wakes with cold caches. A line took 30 or 165 ns between the same two cores, from one millisecond to the next.

| lanes, groups | 600,000/s: lanes and peers; API threads | 1,000,000/s |
|---|---|---|
| 4, 12 | 10.7; 3.5 | 9.4; 2.8, with a p99 of 21 ms |
| **3, 9** | 8.5; 2.1 | 7.7; 2.0, with a p99 of 20 ms |
| 2, 6 | 8.5; 2.2 | It carried 815,000/s |
| 3, 6 | 8.3; 2.3 | 819,000/s |
| 3, 3 | It carried about 500,000/s | |

So `meridian up` now makes three lanes and nine groups. That also leaves one API thread where there were two, which is 1.1 µs of the gain. Fewer groups save little more, and the leader of the busiest one then sets the limit.

## What gained little or nothing
With four lanes and 12 groups. The figures are for lanes and peers.

| design | 600,000/s on four threads | 200,000/s on one |
|---|---|---|
| As it was | 10.9 | 13.0 |
| Each thread pinned to a core | 11.5 | 12.7 |
| Each frame prefetched whole before it is read | 11.4 | 13.0 |
| Each thread reuses the heap blocks that it freed last | 10.8 | 12.2 |
| All requests enter by one lane | 11.0 | 11.6 |
| Threads wake a third as often | 10.9, with a median of 14.9 ms against 10.7 | |

## What we had wrong
- *It is the lines that cross cores.* Prefetching them, pinning threads and keeping blocks on their thread gained nothing together.
