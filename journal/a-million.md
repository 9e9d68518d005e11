# Towards a million a second, and where the rest of the cost is

## The problem
The highest rate within 25 ms was 750,000/s, and 120,000/s cost 28,800 per core-second over five minutes against 35,000 to 44,000
in short runs. We took the first for two full lanes and the second for the store's background work.

Figures are `scripts/bench.sh peak` with 1M to 20M wallets, for 5 to 8 s, on a 32-core Intel VM that was compiling other things. That moves
a run's CPU by half, so most choices were made with **both builds running side by side**, once each. Only figures in one row compare.

## The same work, twice the time
The engines take 4.7 µs for a transfer and its read in `lane_cost --groups 18 --lanes 6`, and 7 to 9 µs in a cluster, where their threads sleep
a thousand times a second. Going to sleep and waking others were a further 12 to 13% of a profile, at 120,000/s and at 900,000/s. So we went for
fewer and fuller steps, and paid with latency that the 25 ms leave unused.

| change | offered/s | cores | p99 ms | what fell |
|---|---|---|---|---|
| One lane is the front of all reads, while one thread turns all | 30,000 | 1.43 → 1.25 | 16.4 → 15.6 | |
| Transfers skip waves above 60,000 requests a node too | 120,000 | 2.43 → 2.20 | 10.0 → 14.6 | |
| The log waits 0.6 ms for company | 30,000 | 1.11 → 1.05 | 12.7 → 13.1 | its thread, 0.10 → 0.07 |
| A linger of 2.2 ms, so that witnessed transfers join the hasty ones | 120,000 | 2.15 → 2.05 | 15.9 → 16.1 | entries, 3,855 → 2,532/s |
| Batches that arrive together are dealt together | 120,000 | 2.71 → 2.66 | no change | within the noise |
| All these, with waits of 0.5 and 1.7 ms | 120,000 | 2.56 → 2.23 | 10.8 → 15.5 | frames by 44%, syncs by half |
| The same, and a pace of 0.6 ms under a heavy load | 300,000 | 6.04 → 4.89 | 37 → 38 | the hands' wake-ups, 26,000 → 11,000/s |

The skipping, the linger and the log's wait all end when transfers get slow (`node/src/slack.rs`). The pace stays.

## The result
`scripts/bench.sh peak --wallets 40000000 --rate R --seconds 8`, taking turns, while little else ran. No run missed a request.

| offered/s | | `26a4fbc` | `e88d007` |
|---|---|---|---|
| 120,000 | per core-second | 41,743 | 56,138 |
| | p99 ms, and reads' | 9.1, 8.0 | 14.7, 7.9 |
| 900,000 | per core-second | 51,671 | 57,381 |
| | p50 and p99 ms | 12.0, **25.9** | 17.8, **32.2** |
| 1,000,000 | per core-second | 54,988, 53,355 | 54,908, 61,122, 58,488, 62,998 |
| | p99 ms | **138, 475** | **608, 151, 88, 49** |

The first row flatters: side by side the gain was 15%. **1,000,000/s is carried, but not within 25 ms.** With 4M wallets and for 5 s, builds
on the way held it at 21.8 and 24.9 ms, and others did not. This host is faster than the one that stopped at 850,000/s, for the old build too.

**The heavy pace buys CPU, and no higher rate.** At 900,000/s, in two runs of 5 s each, paces of 0.25, 0.4 and 0.6 ms took 16.9 and 17.1, 14.4 and 13.2, and
14.5 and 14.5 cores, at medians of 13.8 and 13.8, 12.4 and 11.3, and 15.3 and 15.8 ms. So near the top 0.4 ms looks better than 0.6.

Most runs at these rates have a second or two with a p99 of hundreds of milliseconds, on both builds. **We did not find why.** Those that we looked
at had no handover, and lanes that took few page faults.

## The store
Saving and merging were 12% of a profile at 800,000/s. Both spent much of that turning numbers into big-endian rows and back. Rows
are now numbers throughout, and are read where they lie in their block. In `measure --wallets 8000000 --groups 4 --rate 2000000 --seconds 10 --no-log --follower`,
packing fell from 1,913 samples to 1,062, and a merge's own functions from about 4,700 to 2,800, in a run that was slower otherwise. Sorting is now most of a checkpoint.

At 1,000,000/s the three nodes write about 1 GB/s, to a disk that takes 1.1 to 1.3: 290 MB of log, 410 of runs, and at first as much in zeros
as in log. **So that rate cannot last:** each level of merges writes the runs again, and one disk has no room for that.

## What lost
- **Hands that keep to one core** while they need not wait there (`b7dd232`). They move 5,000 to 18,000 times a second, and pinning them by
  hand saved a fifth to a third of their CPU. But a node cannot know who shares its machine. The version that finds out saved 3 and 4% of the
  nodes' CPU in two pairs, and at 1,000,000/s its p99 was 73 ms against 40.
- **A log without zeroed files** (the same commit). It writes 29% less at the top rate, but its syncs were no shorter: 1.0 and 1.4 ms against 1.0 and 1.0.
- **One piece of a run at a time** in the disk's queue (`a8555bb`, since undone). Syncs took 0.6 to 1.0 ms with it and 0.7 to 1.0 without, and it would starve
  a disk with a long latency.
- **A pace of 1 ms** saved 6% more at 400,000/s, for 4 ms. **Waves of 9 ms** with the longer linger saved 4%, and **fuller hands** 1%.
- **`target-cpu=x86-64-v3`** won one pair and lost the other. **Fat LTO** saved 5 and 6%, and its build took nearly five minutes.

## Wrong guesses
- *A longer pace reaches a million.* One run with it had most seconds at 22 ms, and the one before had collapsed. That one had shared its cores with a compiler.
- *Merges make the long run dear.* At 120,000/s a book has its first merge after minutes, and checkpoints take 0.1 of 2.2 cores. The five-minute figure
  is 4.0 cores, which is about what that load takes on hands. We did not repeat it on that host.
- *Short runs flatter.* They pay for the first touch of the memtables, which in a VM was 2 to 5% of a profile, and once 0.4 of 2.6 cores.

## What is left
Fetching wallets and their index is about a tenth of a node with 40M of them. The samples sit on the prefetches themselves, so it is
probably page walks. Followers could leave their wallets alone until a checkpoint, for 2 or 3%. Nothing else in the engine has more than 2%.
