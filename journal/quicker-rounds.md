# Quicker rounds

## The problem
[Rounds](steady-rounds.md) made two loads slower than in 0.4.0. At 5,000/s the median was 4.7 ms against 4.1, and the p99 6.6 against 5.5. At 600,000/s the median was 13.3 against 11.
The method is that of [the crowd's entry](waiting-callers.md#the-method). One of its switches traces each turn, packet and sync.

## A light round
This is one round at 5,000/s, in µs from its start.

| | ends at |
|---|---|
| requests, witnesses and Prepares | 360 to 610 |
| *nothing, until the groups propose* | 1,210 |
| the entries reach their followers | 1,600 |
| *nothing, until the log has waited* | 1,850 |
| the sync | 2,540 |
| acknowledgements, votes and replies | 3,000 |

| groups propose after; the log waits, in µs | median; p99, ms | cores of lanes and log | the log's sleeps a second |
|---|---|---|---|
| 1,125; 375, as it was, twice | 4.83; 6.9 and 4.93; 6.8 | 1.19 and 1.26 | 5,000 |
| 1,125; 200 | 4.54; 6.8 | 1.14 | 5,100 |
| 750; 200 | 4.25; 6.8 | 1.38 | 7,300 |
| that, with one proposal a period | 4.29; 8.0 | 1.20 | 4,900 |

Earlier proposals had lost twice before, and we had blamed late records. **The cause was a rule of ours.** A decline waits a millisecond for its money unless the proposal is at least that far off, so every round with a decline got a second entry and a second sync.
A decline now goes with its round's entry whenever the period is 3 ms or more. Both waits shrink by a third as the node's load falls from 60% of a core to 40%. That load is alike on all replicas, and it counts time spent waiting for a core, so a slow host keeps the longer waits.

By its switch, that took the median from 5.02 to 4.77 ms and the p99 from 8.4 to 7.3, on a slower host. **It is a trade:** the three nodes took 1.77 cores against 1.59, since their threads now sleep and wake more often in a round.
Three whole runs had medians of 4.26, 4.44 and 4.36 ms and p99s of 6.0, 6.6 and 6.3, on 1.6 to 1.7 cores.

## An ample round
At 600,000/s. The cores are those of lanes, peers, API and log.

| | cores | median; p99, ms |
|---|---|---|
| 6 ms on three hands, as it was | 6.2 | 14.5; 21 |
| four proposals a period | 6.4 | 13.3; 19 |
| replies wait half as long | 6.5 | 13.6; 20 |
| that, with two batches a period | 7.0 | 11.1; 16 |
| all waits and paces halved | 7.4 | 10.3; 18 |
| 4.5 ms | 6.9 | 10.9; 16 |
| 3 ms, with one proposal | 8.3 | 8.5; 16 |
| 6 ms on a pair of threads | 5.8 | 14.4; 37 |
| **4.5 ms on a pair** | **6.3** | **11.0; 16** |

The planner had never chosen the pair there. It judged by the loads on three hands, which include their waking each other. It now takes an eighth off those.

Three whole runs then had medians of 10.6, 10.7 and 10.9 ms and p99s of 16 to 18, on 7.4 to 7.7 cores in all.

At 1,100,000/s, rounds of 4.5 ms took 10.6 cores at a median of 11.7 ms. Rounds of 6 ms with two batches took 9.8 at 13.3. Cores set the top rate, so a heavy load keeps those.

## What gained nothing
At 120,000/s, where lanes, API and log took 2.71 cores at a median of 5.9 ms and a p99 of 9.5:

| | cores | median; p99 |
|---|---|---|
| one proposal a period, and no pace | 2.57 | 6.0; 10.5 |
| that, with four passes over the lanes before packets leave | 2.61 | 6.1; 10.2 |
| that, with earlier proposals | 2.79 | 6.3; 10.7 |
| that, with rounds of 4.5 ms | 2.34 | 7.1; 12.6 |

Across regions, on 18 machines at 400,000/s, halving every wait took the median from 118 ms to 116. Periods of 6 or 3 ms gave 108 to 113, for 25 to 45% more CPU. At 1,200,000/s nothing beat 12 ms, so those waits stay.

## What stands in the way
1.3 cores at 5,000/s and 1.7 at 120,000/s are missed. At 120,000/s a node's round is about 45 turns and 22 packets, since the reads, the witnessed transfers and the others each take their own hops.
Over half of the lanes' thread is in the leaders, the ledger and the books there, and no wait that we changed saved over 5% at the same median.
