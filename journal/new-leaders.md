# A change of leaders under a heavy load

## The problem
A killed node may cost a caller 250 ms, at up to half the top rate. Release 0.4.0 took 310 ms. Sections then raised the top rate, and nobody had tried half of the new one.
At 600,000/s the first run waited 741 ms. We printed every lane's counters each 10 ms, in the simulator, and found three causes.

1. **The lanes filled.** The survivors' six lanes hold 185,000 requests of one token, which is 154 ms of that load. A refused request backs off, may be refused again, and then waits for the client's budget.
   Our first guess was a message that had been lost and sent again after 600 ms, since 741 is about 600 plus a failover. A trace of those timeouts showed none at a front or an owner.
2. **Hasty transfers were begun for 130 ms with a second clock that was dead.** Half of its groups then moved to the owner's own machine, which cannot be a second clock.
   Each such attempt was refused, aborted, returned to its front, witnessed and begun again, singly. That was 6,000 aborts in the simulator, in the first 30 ms of the new leaders.
3. **Every row that waited for the dead leader was unpacked,** at its owner and again at the new leader.

## What was built
- **A peer's busy stream promises a frame every 20 ms.** When one is 10 ms overdue, fronts stop being hasty, and for a second their queues may hold as many requests again. No more are *started* than before.
- **A section sends the new leader its credits again, as one message** (`coordinator/sections/late.rs`). That is a late copy of part of the first, so no rule changes. Only rows that need that leader's clock and cannot have it are unpacked.

## Gains
`scripts/bench.sh kill --rate 600000 --seconds 6 --warmup 1 --wallets 4000000`, with `everyday` builds in turn on a quiet machine of 32 cores. Nothing was missed, and no answer was wrong.

| | before | after |
|---|---|---|
| The longest wait, ms | 808, 423, 499 | 301, 318, 273 |
| p99.9 of the run, ms | 412, 265, 304 | 248, 274, 240 |
| p99, ms | 277, 208, 250 | 209, 237, 197 |
| Refused a second, over the run | 27,500, 16,600, 23,200 | 0, 450, 0 |
| Attempts refused by a participant, a second | 717, 712, 712 | 372, 391, 349 |

The three were not timed apart on real nodes. The fourth row is the queues' doing, and the fifth the early end of haste.
In the simulator at 400,000/s few were refused, and the longest wait did not improve: 259 ms before, and about the same after. One run with a paused node went from 235 to about 260. So **nearly all of the gain is probably the larger queues.**
The other two saved work there. In the first 30 ms, 8,400 transfers went singly at their owners where 15,900 had, and 2,900 Prepares were refused for their clock where 5,900 had been.

## What failed
These are single simulated runs at 400,000/s with 18 groups, with the changes above. The figures are the longest waits for a transfer, in ms.

| design | killed | paused |
|---|---|---|
| As built | 256 | 283 |
| A request whose deadline shows that it has waited at the lost node goes to the head of the queue | 256 | 317 |
| That, and lanes start only 1,024 requests beyond their windows during the failover, to keep rounds short | 273 | 312 |
| All that, and windows of half the size | 282 | 291 |

Going to the head delays the requests that have stood there for just as long. That design is the commit "engine: let requests that waited at a lost node go first", and the next commit takes it out.
Sending the new leader 16,384 rows in each sweep, and not 1,024, changed the wait by under 10 ms there, where the lanes are the limit.
A real lane takes packed rows much faster, and by our count 8,000 of them could wait 80 ms for their portions. So the portion is now 4,096 packed rows. That came after the runs above, and was not timed by itself.

## The final build
These are release builds in turn on the quiet machine, with all the other changes of the release. The figures are the longest waits, in ms. The host took about a minute of CPU from each of the final build's first two sets of runs.

| | 0.4.0 | the final build |
|---|---|---|
| Killed at 400,000/s | 261, 255, 253 | 288, 302, 264 |
| Killed at 600,000/s | | 347, 355, 311 |
| Paused at 600,000/s | | 346, 335, 393 |

**So a kill costs more than in 0.4.0,** by 4 to 18% at the same rate. It also costs about 40 ms more than in the first table. The host, the shorter rounds and the larger portion all changed in between, and we do not know which it was. The portion shows no gain.

## What stands in the way
**The promise is still missed, by up to 105 ms for a kill and 143 for a pause.** In the simulator new leaders serve after 140 ms, and a round then takes 20 to 35 ms, since they start with all the backlog.
The last transfers there were those that the dead leader had begun and its successor had to abort. They need three rounds of replication one after another, and a hasty one that is aborted needs as many.
Ending an inherited attempt and beginning the next in one entry would save one round. A pause costs more than a kill, since the client takes 130 ms to leave the node, and its requests then join the end of the queue.

The simulator is a poor guide to this now. It charges a packed row as much as a single one, and half of its lanes unpack rows at random even in `sim --load`.
