# Winning back the main job

## The problem
After the mends and [the new batching](batching.md), `peak` at 120,000/s had a median of 9 to 10 ms and a p99 of 15.5, at 22,300 a core-second. The aim is 6 and 12 ms at 25,000.
At 600,000/s it confirmed 35,000 to 38,000 a core-second, against 40,000 to 56,000 for `7f03ef9` ("old"), and one run missed 1.77M requests.

Figures are `scripts/bench.sh peak --wallets 40000000` on a 32-core AMD EPYC VM, one run each: the median and p99 in ms, and thousands confirmed per core-second.
The switches are in `22344f6` and `66c4965`, with a script that also prints each thread's time and what the host stole. [performance-of-0.1.0](performance-of-0.1.0.md#at-65f71a6) has the result.

## What a trace of every turn showed
- **A decline cost the whole node a second round.** A payment that lacks money waited 3/8 of a period from its own arrival, so it always missed its batch's entry.
  One payment in twenty of `peak` is declined, so most groups logged two entries a period. It now waits until that entry.
  The traces with thin wallets (`ping-pong`, `chains`, `near-zero`, `swaps`, `bank`, `netting`) confirmed as many as before, within their noise.
- **The period flapped at every step**, since a shorter period raises the load that chooses it. It now falls only if it would with half as much load again.
- **Spreading the lanes doubled the period.** Two hands take 57% more CPU than none for the same work, which passed the step to 6 ms. That step is now at 2.1 cores and not 1.2.
- **The planner undid its own gathering.** `b87f0be` is back, now that nothing is lent by load.
- A lane that finished its batch early sent the next request round alone. It now waits if that batch had 12 requests.

| 120,000/s for 5 s | |
|---|---|
| old | 10.0, 16.5; 46.4 |
| with all those switched off | 6.0, 12.9; 28.7 |
| **with them** | 5.1, 7.9; 35.2, and 5.7, 9.0; 24.0 when it spent a while on hands |
| never on hands | 5.3, 8.1; 33.6 |
| always on two | 5.1, 7.6; 20.4 |
| the clients' threads at 3/16 of a period | 5.8, 8.7; 34.4 |
| one pass in a round | 5.2, 8.3; 33.5 |
| entries at half the period | 5.7, 8.3; 32.6 |

So the crew stays: its hands cost far too much to be always there. Because of that run at 24.0, the lanes gather below 0.76 of a thread again, and not 0.7.

## The top
A profile of both builds at 500,000/s, on 18 cores of an Intel VM, had 49,500 samples for the old and 53,200 for the new, and nothing large in the difference.
Checking and digesting postings was about 800, waiting for a batch and being admitted about 1,100, more copying 350, and waking the clients' threads 500.
Going to sleep and waking others was a ninth of either. So we went for fewer turns, and left every check as it was.

| 600,000/s for 8 s | | cores of the hands |
|---|---|---|
| old | 11.5, 20.4; 52.8 | 6.5 |
| hands and sockets wake 16 times a period | 11.7, 17.9; 44.7 | 8.1 |
| both 8 times | 14.7, 20.8; 52.3 | 6.9 |
| the clients' threads 4 times and not 8 | 13.1, 18.9; 47.2 | 8.1 |
| that, and hands 8 times | 14.5, 21.2; 53.1 | 6.9 |
| a period of 3 ms | 7.9, 15.1; 31.2 | 11.2 |
| **only the hands 8 times** (later, with the next paragraph) | 13.2, 18.4; 51.1 and 13.5, 20.5; 47.9 | 6.9 and 7.5 |

A hand's pace buys the most for its latency, because each turn sends a frame to every other lane. A turn's frames also take the router's lock and a link's once now, and not once each,
and a few counters have left the cache lines that every request reads. Those were not measured alone.

**The highest rate is still below the old one.** At 800,000/s on a quiet host the old build had 12.5, 24.8; 50.3, and the new one 15.9, 32.5; 46.9, with most seconds at 23 to 26 ms.
The old build shortened its waits when transfers got slow. Ours are fixed parts of the period, and a record that misses its entry waits 3 ms for the next.
We tried the old pace for the hands, and a third entry in each period with half the log's wait. The host stole too much during those runs for them to tell anything, and neither was kept.
In the simulator, entries four times a period saved 1.1 ms for 1% more CPU.

## Why it collapses, and the bad seconds
We logged every sync and every turn of over 4 ms, with its CPU time, page faults and switches. There are two causes, and in both the nodes fall below the offered rate.
The old build then queues for seconds. The new one refuses after a second, as [admission](../docs/flow-control.md#admission) intends, and `bench` counts that as missed.

1. **The disk.** At 600,000/s three nodes write 167 MB/s of log, about 200 of runs, and at first as much in zeros as in log, all to one disk. A book merges eight runs, and all 54 books
   get there together, after some 22 s. For the next 10 to 14 s their merges read and write as fast as they can. In a run of 45 s the slowest sync of a second rose from 6 ms to between
   40 and 110, p99 rose with it, and 575,290 were missed. A run of 40 s on a quiet host missed none, and had 26 to 40 ms in those seconds, against 18 to 28 before them. Its last two had 42 and 61.
   On a machine that was shared with builds, syncs took 100 to 200 ms for a run's first four seconds, and 1.25M were missed.
2. **The host.** Every other run that missed requests had 3.5 to 14 cores stolen. The old build's p99 was 2.1 s with 4.8 stolen.

It is not the planner, which makes its few moves as a load begins. Nor is it the allocator: after the first second slow turns had next to no page faults, unless a backlog had already grown.
In the first 100 ms some turns do take 6 ms for a single fault, probably the first touch of a huge page.

**So 600,000/s for two minutes needs work on the store:** fewer bytes, and merges that are spread out in time. Leaving out the zeros did not help a short run (12.7, 19.0; 42.6, with longer syncs).

## Wrong guesses
- *Some check is dear.* The dearest, of postings, takes about 2%.
- *Lanes wait behind the store's threads.* They do on a crowded machine, but short time slices for them (`sched_setattr`) gained nothing that we could see, and 120,000/s had 5.5, 8.4; 32.0.

## What is left
- While the host steals much, a node takes itself to be short of cores and lengthens its period. 5,000/s then had a median of 9.3 ms.
- From about 200,000/s to where the period doubles, the lanes are on hands at 3 ms. That is quicker and dearer than before: `hot-debit` at 300,000/s on 9 cores had a median of 6.9 ms
  and took 3.4 to 3.6 cores, against 10 to 12 ms and 3.0. With three lanes in place of six it had one second with a p99 of 1.7 s, which we did not explain.
