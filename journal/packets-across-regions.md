# Rounds, threads and packets across regions

## The problem
Three nodes in one region take 11 µs for a transfer and its read. Nine nodes in three regions took 59, and the main job 41.
We began with the frames, since a transfer made two. But on nine nodes, filling, routing and opening frames had about 5% of the profile, and no function had 2%.
What the nodes paid for was their rounds: how many there were, and how many threads woke in each.

- **Nodes with cores to spare kept rounds of 3 ms,** up to a load of 2.1 cores, though a commit takes 60. They spread their lanes over more threads first.
- **Nodes differed.** With 36 groups on 18 machines, some had rounds of 3 ms and others of 12. The first wrote 24,000 packets a second, and the others 8,000.
- **Links to replicas and witnesses had no gap.** In one region a round ends before the next begins, so its frames come in bursts. Across regions a dozen rounds are under way, and some answer or vote is due at every moment.

## The method
`6c07204d` has each design behind a switch, and its `scripts/sweep.py` changes them during one run of `peak` at 300,000/s on 10M wallets, with nine nodes and `--wan-ms 60`.
*Real* figures are from a release build of it on a quiet 32-core VM. Each is from two runs, of two seconds for each setting, and no answer was wrong. A cell has the nodes' µs for a transfer and its read, and then the median in ms.
*Simulated* ones are single runs of `sim --load`.

## Periods and threads, on real processes
| period; threads for lanes | 2 lanes, 54 groups | 2 lanes, 18 groups | 3 lanes, 9 groups |
|---|---|---|---|
| As the nodes chose | 59; 74 to 76 | 58; 70 | 49; 69 |
| 3 ms; as they chose | 66 to 69; 71 to 75 | 60; 70 | 46; 69 |
| 3 ms; the sockets' thread alone | 41; 73 to 77 | 40; 69 | 38; 69 |
| 6 ms; as they chose | 39 to 44; 75 | 32 to 34; 74 | 29; 73 |
| **6 ms; the sockets' thread alone** | 36; 74 | 29 to 32; 72 | 26; 72 |
| 6 ms; that and one hand | 45; 75 | 37 to 40; 74 | 31; 73 |
| 12 ms; the sockets' thread alone | 25 to 27; 80 | 20 to 23; 79 | 19; 79 |
| 12 ms; that and one hand | 31 to 33; 83 | 24 to 26; 82 | 19; 81 |

So a steady load across regions takes 6 ms once it fills a thread, and keeps that one thread until most of its time goes in rounds of over 3 ms. It takes 12 ms from 1.7 cores, which puts all nodes of the main job on one period.

## Each other change alone
| change | case | without | with | verdict |
|---|---|---|---|---|
| A gap of 3 ms on all far links. The answers to a front's round wait for it too | real, 6 ms, 18 groups | 34; 72, and 10,200 writes a second from a node | 33; 72, and 7,100 | kept |
| A gap of 1 ms on near links too | the same | 33; 72, and 7,100 | 33; 73, and 5,200 | only in rounds of 12 ms |
| Gaps of 6 and 1.5 ms | simulated, 18 nodes, 12 ms, hops of 1.25 ms | 73; 94.2, and 174,000 packets a second | 66; 93.1, and 99,000 | kept |
| One proposal in 6 ms, and not two | real, 6 ms, 18 groups | 33 to 36; 72 | 31; 72 | kept |
| That, on slower nodes 66 ms apart | simulated | 54.3; 76.9 | 50.5; 77.5 | |
| It comes just after most credits have | the same | 50.5; 77.5 | 49.6; 76.9 | kept. With two proposals it gained 0.1 to 0.7 ms |
| One proposal in 12 ms | real, 54 groups | 30; 77 | 29 to 31; 80 | lost |
| Shorter paces, linger and waits at 6 ms | real, 18 groups | 29 to 32; 72 | 33 to 36; 72 | lost |
| The same at 12 ms, at about a third of their length | real, 18 groups | 20 to 23; 79 | 26; 75 | a trade. Rounds of 12 ms keep the paces of 6, unless threads wait for cores. That form was not measured alone |
| Replies wait 3 ms, and the API's thread sleeps 6 | real, 6 ms, 18 groups | 33 to 36; 72 | 30; 77 | lost |
| The simulated distance on the sockets' thread, a turn's frames at a time | real, on a busy host | its thread took 4 to 7% | no thread | kept. Only `--wan-ms` gains |

**A packet on loopback is cheap,** so the gaps show in the count and hardly in the CPU. They are kept for real networks: on 18 VMs the network's stack took as much CPU as the lanes. That gain is not measured here.

## Fewer groups
On 18 machines, [36 groups took 29 µs and 108 took 41](where-the-time-goes.md). But a leader shared its lane with two followers, so four of six lanes were empty, and a survivor of a region's loss led two groups on one lane.
A new cluster with fewer groups to lead than lanes now spreads its replicas. The placement depends on the lanes, so the rule goes by the format that founded the cluster, and is part of the shape that nodes compare. We did not measure it alone.

`up` gave nodes of one or two lanes six groups each, and those of three lanes three. Nine nodes now get 18. That is worth 15% in the table's best row, and **only local clusters gain it by default.**
`init` keeps twelve for each node. Groups cannot be split, so with fewer a cluster could not grow tenfold.

## The result
Release 0.5.0 and `3b5d2c79` took turns on a quiet 32-core VM, with default settings and three runs each. Nothing was missed or wrong.
That commit also has cheaper reads and commits. It still let long rounds take a pair of threads, and had the gap of 1 ms on near links.

| case | | 0.5.0 | `3b5d2c79` |
|---|---|---|---|
| Nine nodes in three regions, `peak` at 300,000/s | confirmed for each core-second | 14,900 to 16,800 | 33,600 to 35,200 |
| | median; p99, ms | 73.8 to 77.7; 91 to 97 | 74.6 to 74.9; 84 |
| The same nodes, `uniform` at 20,000/s | cores | 8.0 to 8.6 | 6.8 to 7.5 |
| | median; p99, ms | 65.5 to 66.0; 70 to 72 | **66.8 to 69.7; 71 to 78** |
| Three nodes at 600,000/s | confirmed for each core-second | 84,000 to 88,000 | 84,000 to 89,000 |
| A lone caller | median, ms | 1.20 to 1.28 | 1.18 to 1.24 |

So a light load across regions pays 1 to 4 ms for a seventh less CPU.

## What we had wrong
- *One frame for each pair of nodes is the prize.* It could save a part of 5%, and would need new proofs for nonces and boots. It was not built.
- *A pair of threads is the cheap step between one and three,* as it is under an ample load in one region. We first let long rounds take it. It was the dearest choice, and the slowest.
- *The simulator can choose.* It charges 12 µs for a packet at each end, so it showed a quarter saved by gaps alone, where loopback shows 3%. It also showed nothing of the cost of hands.

## What stands in the way
Messages still grow with the pairs of groups, since each group has its own log, and each section its own votes and commits. Only longer rounds or fewer groups make them fuller.
At 12 ms and nine groups a transfer still takes 18 µs, and each halving of the rounds costs 6 to 7 ms of the median.
