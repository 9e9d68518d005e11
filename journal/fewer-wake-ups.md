# Fewer wake-ups in a round

## The problem
[A node's shape](shape-of-a-node.md) costs CPU for each round and not for each row. With three lanes and nine groups, a node's round still took about 2.2 ms, against 1.1 with one lane and three.
A trace of system calls showed where. The thread for peers slept 4 times a round and wrote 12 packets, which is what a round's seven phases need. The API's thread woke up to 6 times, and the log synced up to 2.3 times.

## The method
The commit "node: try cheaper rounds, behind switches" has each design behind a switch, and `scripts/live.py` changes them within one run. All is from release builds on a quiet 32-core VM, with `peak` on 10M wallets, or 200,000 at 5,000/s. No answer was wrong.
A figure is the median of two or three seconds, in µs of CPU for a transfer and its read on three nodes, without the saving of history. There were two sweeps, the second with cheaper fronts and leaders. **Under 5% shows nothing, and only figures in one row can be compared.**

## What was kept
Each row turns one design off, and leaves the others on.

| design | case | without: CPU; median in ms | with |
|---|---|---|---|
| Replies wait a quarter of a period, or for the API thread's own timer | 120,000/s, that thread alone | 4.3; 5.7 | 2.9; 6.2 |
| | 600,000/s, that thread alone | 2.2; 12.3 | 1.1; 13.8 |
| Rounds of 6 ms under an ample load | 300,000/s | 17.2; 6.9 | 10.0; 11.3 |
| One lane takes all requests while one thread turns all lanes | 120,000/s | 19.8; 5.6 | 18.9; 5.5 |
| | 300,000/s, first sweep | 13.8; 13.2 | 11.9; 12.1 |
| A lane's thread reuses the heap blocks that it freed last | 120,000/s, lanes and peers, in each sweep | 19.1; 15.7 | 18.2; 14.7 |
| | 600,000/s, lanes and peers | 7.7 | 7.9 |
| Two threads, one of them the sockets', in place of four | 600,000/s, lanes and peers | 7.9; 13.8 | 7.2; 14.0 |
| A hand polls for 150 µs before it sleeps | 64 unary callers | 32,200/s at 265 µs | 40,900/s at 285 µs |

**The first two are trades.** At 600,000/s the median was 10.7 ms with four lanes, and is now 13 to 14, with a p99 of about 20 against 16.
The two threads were forced in that run. The planner takes them only while neither would be over three quarters full, which 600,000/s did not meet then.

Each design lost somewhere, and so has a condition. Each side of a condition was measured with its switch, but not the conditions themselves.

- **At 5,000/s** waiting replies saved 7% of the CPU, and raised the p99 from 7 to 9 ms. One front gained nothing there. So both begin at 30,000 requests a second for a node.
- **`hot-debit` at 700,000/s** has few messages in any round. The longer rounds saved 16%, and raised its median from 10.4 to 14.4 ms. So they wait until the lanes fill a thread.
- **1,000 callers** got 153,000/s with polling against 177,000 without, on a busy host. So hands poll only below those 30,000 requests. For 64 callers, 50 µs gave 38,100/s and 1 ms gave 37,700.
- **A front that stays put** would leave the other lanes' admission windows at their minimum, and would alone hold all that waits for a dead leader. So the lanes take turns of 48 ms.

The simulator runs the longer rounds and the planner. It does not model the rest, which only delays a reply or picks a lane for a request.

## What lost or was left
| design | case | without | with | why not |
|---|---|---|---|---|
| The log sets its own timer for the next round, writes as soon as every group has an entry, and lets unasked writes wait | 120,000/s; 5,000/s | 18.8; 290 | 18.9; 282 | Nothing to show for 130 lines |
| That, with twice the patience | 120,000/s | 18.9 | 18.8 | The same |
| Groups propose sooner, after 4 or 5 sixteenths of a period | 120,000/s | 24.5; 6.2 | 26.0 to 27.0; 6.0 | Records miss their entry |
| Groups propose once a period, not twice | 120,000/s, in each sweep | 24.5; 18.9 | 22.2; 17.5 | **A gain,** at the same latency. Chains of payments would wait longer, and were not measured |
| No pace for the peers' thread | 600,000/s | 9.8; 13.9 | 10.6; 12.8 | It buys latency at the price at which waiting replies sell it |
| That, and half the hands' pace | 600,000/s | 9.8; 13.9 | 11.3; 11.2 | The same |
| Two batches in each ample period | 300,000/s | 10.0; 11.3 | 11.5; 10.0 | The same |
| Rounds of 12 ms | 600,000/s | 9.7; 13.8 | 11.1; 22.9 | No gain, though the host was busy |

## Where that leaves it
| | now | target |
|---|---|---|
| 600,000/s and 1,000,000/s, all threads | 13.2 and 9.5 µs, in runs between which the host's speed changed | 6.5 |
| 1,500,000/s offered | Three lanes and nine groups carried 1,240,000/s, and four and twelve 1,440,000 | all of it |
| 120,000/s | 2.6 cores, at a median of 5.6 ms | 1.7; 6 |
| 5,000/s | 1.5 cores, at a median of 4.6 ms and a p99 of 6.9 | 1.3; 5; 6 |
| Idle | Not worked on | 1% of a core |

**What stands in the way** at light loads is the lanes' own thread, which takes 1 ms for a round of 15 transfers. That is 24 turns, 32 frames, 8 packets and 5 sleeps. A third of it is in the kernel, and no function of ours has 3%.
At 120,000/s that thread took 18.2 µs with nine groups on three lanes, 15.1 with six, and 11.5 with three on one lane. Six groups carried 1,130,000/s. So a cluster that needs no more is cheaper with `--groups 6`.

## What to try next
1. One proposal a period, if the contended traces allow it.
2. A fourth lane with no groups, which is every request's front at the top rate. The three hands are then evenly full, and the front is about a fifth of their work.
3. Ticks at the same instants on all lanes and nodes, and a heap watcher that sleeps while nothing grows, for an idle node.

## What we had wrong
- *The log's extra syncs come from writes that miss each other.* They come from the second proposal of a period.
- *A short poll gave 64 callers 41,900/s.* In the first sweep an older switch of the same number made the hands poll without end. The second sweep has the real figures.
