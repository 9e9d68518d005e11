# Rounds under a steady load

## The problem
5,000 transfers a second took 4.1 cores, nearly as many as 120,000. [The rule for batching](batching.md) gave that load no period, so each few requests paid for their own packets, syncs and wake-ups.
[An earlier try](fewer-lanes.md#light-loads-and-unary-callers) at a period of 3 ms left 2.3 cores. The target was 1.3, at a median of 5 ms.

A round's floor is its hops. A transfer and a read need seven phases of packets (Prepare and the question to the witness, its answer, the reads, the entry, its acknowledgement, the votes, the commits), one sync, and one read and one write for each caller.
On this VM a sync takes 150 µs of CPU, and a wake-up with its cold caches 30 to 100. So a node's round costs about 1 ms, and three nodes about a core at one round in 3 ms.

## The method
`peak` on 200,000 wallets, with three nodes of four lanes, fsync and TLS, for 4 s. The builds are `everyday` ones. Nodes and generator shared four cores at real-time priority, on a machine with a load of 50 to 110.
**The same run's CPU differed by 30% from one minute to the next, so trust the counts.** They are for all three nodes, a second. Each row is one run, and every answer was right.
The commit "node: try rounds under a steady load, behind switches" has each design behind a switch of `MERIDIAN_TRY`.

| at 5,000/s, each added to the row above | cores | median, ms | packets | syncs | turns | API threads' sleeps |
|---|---|---|---|---|---|---|
| No period | 3.06 | 3.4 | 31,900 | 2,410 | 66,000 | 8,500 |
| A period of 3 ms, for which idle lanes wait too | 2.23 | 6.2 | 12,500 | 1,120 | 40,500 | 6,600 |
| The API threads sleep until just before the round | 1.44 to 1.60 | 5.1 | 13,800 | 1,060 | 45,000 | 3,000 |
| Sweeps wait for the round's first turn | 1.43 to 1.97 | 5.0 | 12,200 | 940 | 39,700 | |
| Commits, and answers to a read's round, ride on later packets | 1.56 to 1.79 | 5.3 | 10,700 | 1,120 | 39,200 | 3,000 |

Only the API threads' own share of the third row's gain is theirs: 0.47 cores became 0.26 to 0.36. The rest was a quieter minute.

| the result, in turn with its parent | before: cores; median of transfers, of reads | after |
|---|---|---|
| 2,500/s | 2.90; 2.0, 1.3 | 1.66; 4.8, 4.6 |
| 5,000/s | 3.06; 2.6, 1.4 | 1.86; 5.3, 5.0 |
| 30,000/s | 2.54; 5.1, 3.9 | 2.22; 5.4, 5.1 |

The first two "before" runs were short of cores. These are from a quiet machine of 32, still with `everyday` builds and one run each:

| | no rounds: cores; median and p99 of transfers; median of reads | rounds without the ride for reads' answers | rounds |
|---|---|---|---|
| 5,000/s | 4.49; 2.4, 4.6; 2.0 | 2.03; 5.0, 7.2; 3.9 | **1.74**; 5.0, 7.8; 4.9 |
| 120,000/s | 6.02; 6.6, 14.8; 6.0 | 5.57; 6.2, 9.6; 5.8 | **4.29**; 6.5, 10.1; 6.3 |

At 120,000/s the lanes only just fit one thread, so a small saving decides whether they spread. **It is a trade:** a light, steady load waits about 3 ms longer. A read that rides waits about 1 ms more than one that does not.

## Who may be made to wait
A caller that waits for each answer loses over half its rate to a round of 3 ms, and the Rust client's `transfer` uses the same stream as a pipeline. No count tells the two apart: eight such callers look like 5,000 requests a second.

| option | why not, or why |
|---|---|
| A flag in each batch | A service that awaits each call may still have thousands of independent users, and cannot know which it is. |
| See whether the rate falls when rounds begin | All nodes must try at once, again and again, and bursts look the same. |
| See whether requests come before the round's first reply | It fails when the caller is far enough for its next request to come in the next round. |
| **See where in the round a stream sends** (`api/src/spacing.rs`) | Answers leave at about one point of each round, so a caller that waits sends at about one point too, at any distance. It needs only `sent_micros`. |

A stream that is found to wait is not counted for 4 s, and then for twice as long each time. So it still meets a few slow tenths of a second, ever more rarely. Unary calls, and streams without `sent_micros`, never begin rounds.

## What lost
| design | result |
|---|---|
| The peers' thread wakes only at 8 fixed points of a round | 27,000 turns and 9,000 packets, but as many sleeps, 1,500 syncs and a median of 6.4 ms. Each phase waits for a point. |
| The same with 16 | 33,700 turns, and 9,500 sleeps against 5,700. |
| Groups propose after 4 sixteenths of the period, not 6 | 0.4 to 1 ms sooner, but records miss their entry: 1,540 syncs against 1,110, and 1,940 at 30,000/s. |
| That, and half the log's wait | A median of 4.5 ms, and 1,670 syncs. |
| `O_DIRECT` or `O_DSYNC` for the log | In a loop of 4 KiB writes: 137 to 147 µs of CPU against 157, and three sleeps either way. |
| Callers' sockets on the lanes' thread | Not built again. It [lost twice](cheaper-rounds.md#what-lost), and would now save three wake-ups of fourteen. |

**One lane is hardly cheaper than four.** It had 10,300 turns against 37,600, and spent 0.40 cores in them against 0.63. A turn costs what its code and data cost to fetch after a sleep, and the second lane finds the code warm.

The simulator's machines keep rounds by the same rule. They do not model the API threads' sleep or the rides, which only delay messages.

## What it does to a failover
On real processes at 5,000/s, on a busy machine, the longest wait after a kill was 158 and 200 ms, against 182 and 195 without rounds.
That callers who wait are spared is shown only by unit tests. Runs with 24 and 32 of them were within the noise of a machine so busy that a transfer took longer than a round.

## An idle node is as it was
It takes 3.0% of a core, and the target was 1%. Its threads wake 267 times a second, at about 100 µs each: the lanes and peers take 1.7%, the heap's watcher 0.5, the clock 0.3, and six other timers the rest.
Groups that go quiet were not built. With 12 groups they would save no frame that tells of a live leader, and a failover in 250 ms needs one every 100 ms. Meeting the target takes one shared tick for all of those timers.
