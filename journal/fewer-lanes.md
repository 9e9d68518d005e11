# Fewer lanes, and the waits that did not matter

## The problem
`peak` at 120,000/s on 40M wallets had become slower than in 0.1.0: a p99 of 10 to 15 ms against 9 to 12, at the same CPU. The target is a median of 3 ms at 55,000 per core-second.
[Two](rounds.md) [earlier](cheaper-rounds.md) tries had gone for a round's wake-ups, with at most 10M wallets.

**The cause is a thread that is full.** One thread turns all of a node's lanes at that rate, and with six lanes it was 82 to 94% busy.
We folded a trace of every turn over the period of 3 ms, and expected to see a batch's phases one after another. The thread was about as busy in every sixteenth, and replies left in all of them.
So one batch ran into the next, records missed their entry, and a group logged 1.5 entries a period. A slightly slower host then spreads the lanes over more threads, which costs half as much again.

## The method
`0eff4a4f` has each design behind a switch of `MERIDIAN_TRY`, with `scripts/threads.py` and `phases.py`. In `b4e208e4`, `scripts/live.py` changes the switches every two seconds of one run, and measures the second of the two.
That tries 30 settings for one opening of the wallets. All is from quiet 32-core VMs, with every answer checked.
A cell has the transfers' median and p99 in ms, and then the nodes' cores. **One setting gave medians of 5.09 and 5.57 half a minute apart, so under 10% shows nothing.**

## What was kept
**Four lanes and 12 groups,** where `meridian up` made six and 18. Each pair of lanes exchanges Prepares, votes and commits in every period, so frames grow almost with the square of the lanes.
Among 18 groups a batch of 360 transfers has only a row or two for each pair, and [commit by the batch](commit-by-the-batch.md) saves nothing.

| lanes, groups | 120,000/s, one run each | reads' median | frames a second | entries | syncs |
|---|---|---|---|---|---|
| 6, 18 | 6.00, 9.5; 4.18 | 5.66 | 332,000 | 9,000 | 2,600 |
| **4, 12** | 5.58, 8.9; 3.85 | 4.97 | 209,000 | 5,200 | 2,100 |
| 3, 9 | 5.22, 7.8; 3.49 | 4.52 | 137,000 | 3,400 | 1,500 |

At 900,000/s four lanes had a p99 of 19.5 to 23.8 against 20.6 to 25.5, and 58,000 to 61,000 per core-second against 48,000 to 50,000.
We did not try three there: four are [76% busy](cheaper-rounds.md#bounds) at 1,000,000/s. At 5,000/s and for unary callers the number of lanes made no difference.
With `--groups 2000`, four lanes took 11.4 to 12.5 cores against 15, but had a p99 of 29 and 112 against 22 to 29. So many groups still get six.

**The heap's huge pages.** A node asks for them for its first memory, and never got them: `AnonHugePages` was 0 after a start.
The allocator, told to avoid them, turns them off for the whole process, and the store turned them on again only later. With six lanes, three seconds before the change had medians of 7.6 to 8.3, and three after it 5.7 to 7.1.
That is one run. At 5,000/s, at 500,000/s and with 2,000 groups it showed nothing.

## What gained nothing alone
Each is two seconds of one run at 120,000/s, with four lanes on one thread.

| design | first | second |
|---|---|---|
| As it is | 5.09, 7.8; 3.14 | 5.57, 8.4; 3.47 |
| The log's wait for company counts from the hand-over, and not from the end of the last sync | 4.99, 7.5; 3.20 | 5.63, 9.3; 3.54 |
| Followers apply the last entry while the next one syncs, and not before | 5.21, 7.9; 3.31 | 5.98, 10.0; 3.70 |
| One pass over the lanes before packets leave | 5.09, 7.7; 3.23 | 5.41, 8.3; 3.48 |
| Entries four times a period, and not twice | 5.44, 9.1; 3.63 | 5.25, 8.3; 3.70 |
| Eight times | 4.86, 7.6; 3.55 | 5.18, 9.2; 3.60 |
| Half the log's wait | 5.57, 9.6; 3.48 | 6.46, 11.4; 3.89 |
| A read's round starts at once, and not with the entry | 6.27, 10.0; 3.79 | 5.92, 8.9; 3.77 |
| Stamps half as far ahead | 5.76, 8.5; 3.63 | 5.60, 11.2; 3.37 |
| No pace for the peers' thread | 5.28, 8.1; 3.27 | 5.54, 8.4; 3.35 |
| The clients' threads wake half as often | 5.73, 8.7; 3.03 | 5.86, 9.4; 3.14 |
| They sleep until just before the batch, unless a reply wakes them | 5.18, 8.1; 3.06 | 5.54, 8.6; 3.31 |

Huge pages for the program's text, or for the whole heap, showed nothing in any case. `8fd78793` has the log's wait, four entries a period and shorter rounds in a form that could ship.

## The trade between latency and CPU
These all have the log's new wait, the followers' late applying and shorter rounds.

| design | first | second |
|---|---|---|
| A period of 3 ms | 5.21, 7.7; 3.46 | 4.93, 7.4; 3.01 |
| With entries four times a period | 4.61, 7.3; 3.50 | 4.48, 6.9; 3.43 |
| A period of 2 ms | 4.13, 6.9; 4.07 | 4.08, 7.2; 3.95 |
| Batches every 0.75 ms, entries every 1.5 | 3.66, 6.1; 4.01 | 3.58, 6.8; 3.96 |
| No period | 3.18, 5.1; 4.80 | 4.06, 7.6; 4.62 |
| A period of 1.5 ms, on two threads beside the sockets' | 3.47, 5.2; 7.50 | 3.62, 5.0; 8.05 |
| A period of 0.75 ms, on the sockets' thread and one more | 2.80, 4.2; 7.22 | 3.33, 4.8; 7.31 |

A median of 3 ms costs about 7 cores, and the target allows 2.1. Batches every 0.75 ms look like the best bargain, but they fill the thread to 93%.
These runs forbade the planner to spread the lanes. Left free, it may well do so at that load, and that was the fault to be mended. So the period is as it was.

## Light loads and unary callers
Nothing was gained here.

| case | design | without | with |
|---|---|---|---|
| 5,000/s | A period of 0.75 ms with one entry in it, for which idle lanes wait too | 1.74, 3.4; 4.12 | 2.56, 4.1; 3.74 |
| | The same with 1.5 ms | | 3.21, 5.1; 2.86 |
| | The same with 3 ms | | 5.00, 7.0; 2.31 |
| 64 callers | The lanes stay on one thread | 1.63, 2.4; 9.91 | 2.05, 3.3; 5.97 |
| 1,000 callers | A period of 1.5 ms, on one thread | 7.48, 13.9; 7.57 | 5.19, 9.6; 10.13 |
| | The same with the planner free | 6.11, 11.1; 7.77 | 5.47, 11.3; 13.65 |

At 5,000/s the nodes' threads sleep 39,000 times a second, write 45,000 packets and sync 8,500 times. Even three times the median leaves twice the target's CPU.
**One frame for each peer was not built:** frames already share their packets, and [one lane bounds its gain](rounds.md#one-lane-bounds-what-shared-frames-can-gain).
**Nor were quiet idle groups.** At 120,000/s none of 2,000 groups is idle, and at 60,000/s their ticks had under 1% of the profile. The cost is 1.85 entries for each transfer, each in memory that has left the cache.

## The result
`52a7e510` and 0.1.0 took turns, three runs each, and [performance](../docs/performance.md) has the figures. Nothing was missed or wrong. **Every target for these loads is still missed.**

- At 120,000/s the median is now 8% below 0.1.0's and the p99 14%, and a core confirms a quarter more. The new build won each pair, but its worst p99, 9.8 ms, is above the old one's best, 9.7.
- **With 2,000 groups it is worse than 0.1.0:** 16.6 to 17.5 cores against 14.0 to 16.0, and one p99 of 49 ms. That case keeps six lanes. We did not find which change since 0.1.0 costs the tenth.
- **A node killed at 400,000/s once held a transfer for 279 ms,** where 250 are promised. 0.1.0 passed that limit in two runs of three. It was not traced.

## What we had wrong
- *The fixed waits are the latency.* They are 3 of its 5 ms, but a shorter one only makes more entries and syncs, and those fill the thread.
- *Followers' applying delays the sync.* Putting it off touches each group twice, and cost more than it saved.
- *The clients' threads pay for each request.* They took 0.7 cores at 5,000/s and at 120,000/s alike, or 60 to 75 µs each time that they woke.
- *A build that is incremental profiles like a release.* It left even `Timestamp::from_nanos` as a call.

## What to try next
1. A planner that keeps a full thread while its rounds stay short. Then batches every 0.75 ms would give 3.6 ms on 4 cores, and 1,000 callers about 190,000 a second.
2. Three lanes, where 900,000/s is more than a cluster needs.
