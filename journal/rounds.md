# What a round costs, and which waits pay

## The problem
A lone transfer caused 18 frames, 30 turns, 6 syncs and 18 wake-ups of the lanes' threads. The plan was one round for each node: one frame for each peer, one write, one acknowledgement.
The targets were 0.75 ms for a lone caller, 1.2 ms on 1.2 cores at 5,000/s, and 3 ms on 2.1 cores at 120,000/s. **All are missed, and lanes still send their own frames.**

## The method
`35190bd9` has each design behind a switch of `MERIDIAN_TRY`. Figures are single runs of 3 s on a 32-core VM, with [commit by the batch](commit-by-the-batch.md) in its first form and [reads confirmed from memory](read-index.md).
Rates are `peak`, with 1M wallets at 5,000/s and 10M above. Callers ran `uniform`. Each cell has the transfers' median in ms and the servers' cores.
The machine drifted: work that no switch touches cost from 135 to 190 µs a lone call. So differences under 15% show nothing.

## One lane bounds what shared frames can gain
A node with one lane and one group to lead has exactly one frame for each peer, one write and one acknowledgement.

| | 6 lanes, 18 groups | in between | 1 lane, 3 groups | target |
|---|---|---|---|---|
| A lone caller | 1.58 | | 1.26 | 0.75 |
| 5,000/s, period 1.5 ms | 3.6; 3.9 | 3.0; 3.2 with 3 lanes | 2.9; 2.7 | 1.2; 1.2 |
| 120,000/s, period 1.5 ms, one thread | 4.5 to 5.8; 4.3 | 4.7; 4.3 with 4 lanes, 3.7; 4.1 with 2 | 3.7; 4.0 | 3; 2.1 |
| 800,000/s | 18.9; 17.4 | 15.4; 14.9 with 4 lanes | | |

At 120,000/s that cuts the frames from 3.0 to 0.22 a transfer, and the CPU by a tenth. Frames for one peer already share a packet, and all lanes a sync.
A shared header would gain only a part of that, and every rule about nonces and fresh readings would need a new proof. We did not build it.

## Where the time goes
| share of the nodes' CPU | lone caller | 5,000/s | 120,000/s | with 2,000 groups | 800,000/s |
|---|---|---|---|---|---|
| System calls | 62% | 45% | 35% | 14% | 15% |
| of which switching threads | 22% | 11% | 13% | 3% | 4% |
| of which writing to sockets | 15% | 15% | 11% | 2% | 5% |
| The engines' turns | 15% | 26% | 41% | 69% | 57% |

- **A lone transfer** crosses an estimated 16 sleeping threads, at some 50 µs each, and waits 0.3 ms for a sync. That is 1.1 ms before any work. Two callers in three reach a node that does not lead their wallet, which is four of those hops.
- **At 5,000/s** the threads for clients alone take 0.7 cores.
- **With 2,000 groups** the turns are slow all over, with the most in the first touch of a group's state. We take that for cache misses. It had 18 ms on 17 cores.

## Each design alone
| design | case | without | with | verdict |
|---|---|---|---|---|
| No period at a light load | 5,000/s | 2.34; 4.18 | 1.73; 4.30, with the next three rows too | A gain. `8425b49e` does it by asking for batches of 24 and not 12. With the sweeps, the simulator has 1.92; 3.41 and 1.47; 3.61 |
| A zeroed log file from the start | lone | 1.70 | 1.54 | Within the drift |
| The owner's log waits for its participant's entry | lone | 1.54, 5.8 syncs | 1.68, 5.5 syncs | Lost |
| A follower on the owner's node votes early | lone; 5,000/s | 1.54; 3.55 | 1.46; 3.56 | Within the drift |
| Idle lanes wait for the batch too | 5,000/s | 3.41; 3.95 | 3.86; 3.67 | Lost |
| Commits and spare votes ride with the next batch | 5,000/s; 120,000/s | 2.46; 3.73 and 5.80; 4.38 | 3.34; 4.18 and 5.08; 4.39 | Lost: it saved no CPU |
| The lanes stay on one thread | 120,000/s | 6.7; 5.3 | 5.9; 3.9 | A gain. In `cd5bb5f3` the planner spreads later and gathers sooner. It had overestimated that thread's load by an eighth |
| Half the period, with one proposal in each | 120,000/s; 800,000/s | 5.9; 3.9 and 18.9; 17.4 | 4.5 to 5.8; 4.3 and 13.2; 18.8 | A real trade. Not taken, since at 120,000/s it fills the thread, and two more gave 3.7; 7.7 |
| All lanes sweep at the same instants | 600/s, simulated | 1.48; 1.45 | 1.39; 1.41 | A small gain, in `83c11d2f` |

**Those three commits were taken back.** With them, and with dropped voters merged in, two fault tests failed, and we did not find out which change was to blame.
- `starved_nodes_far_apart_join_after_a_restart_of_all` was not settled in time. It has no threads and a fixed load, so of the three only the sweeps can bear on it.
- `a_restart_beside_a_dead_node_costs_1200_ms_under_a_light_load` took 1,238 ms in seed 3. A leader that had just stepped down won its pre-vote 0.25 s late, and 50 ms later stood again before its votes could come.
  That looks like a weakness of elections which any change of timing may show.

## What we had wrong
- *Frames are the cost.* Wake-ups and packets are, and their number follows the phases of a round, of which there are about nine.
- *A period saves CPU at a light load.* From 0 to 1.5 ms it saved a seventh at 5,000/s, and doubled the median.
- *A lone transfer's six syncs come of two entries that miss each other.* It has 3.2 entries on a slow machine, since Commits that find none to ride on get their own.

## What came next
[A second try](cheaper-rounds.md) brought those three commits back, and has the further designs.
