# What the simulator does, and how we know that it can fail

**The problem.** The promises are about true time and about faults that meet within milliseconds. A real
cluster knows neither true time nor how to repeat a run. So the engine and the clock take time as an input,
and `crates/sim` drives them from one seeded queue. What it found is in
[bugs-found-by-simulation.md](bugs-found-by-simulation.md).

## Choices
- **No delay between client and node.** Any would be slack for the gate to hide in. A region's masters also
  err to the same side, so that true time often sits at the very end of the interval.
- **The oracle reads the books.** At the end it replays the owners' decisions and holds every replica and
  every reply to the result, pages and errors included. The history checker then judges the same calls from
  the outside. It knows only wallets that open alike, so a seed has two currencies: one for both checkers,
  and one with an issuer, late openings and a balance near overflow.
- **A seed enables few kinds of fault**, so that those strike often. Each lands in a burst of requests, with
  more as it lasts and as it ends, and some strike inside the turn of an election or a change of members.
- **The end must be exact.** Wanted nodes, wanted leader, no stray replica, no open Prepare, equal books.
  All but two of the bugs were found by this and not by a promise.

Work has since been given a price in some seeds: see [simulated-costs](simulated-costs.md).

## Results
100,000 seeds pass in 2 min 35 s on 12 threads of a busy machine, about 18 ms of CPU each, with 9.4 million
confirmations. Every counter of the engine is reached except `frames_malformed`, which fuzzing stands in for.
The rarest is `commits_relogged`, in 123 seeds.

| without | seeds of 500 that fail | of those, by a broken promise or clock reading | the first |
|---|---|---|---|
| `commit-wait` | 426 | 426 | 0 |
| `second-clock` | 209 | 209 | 2 |
| `liar-filter` | 36 | 36 | 1 |
| `rejoin` | 33 | 8 | 6 |
| `lease` | 10 | 10 | 5 |

## Planted faults
Five safeguards are a small sample, so I planted 28 more faults in the engine, one at a time: a successor that
times out, an acknowledgement before the sync, a lease cut back too far, a witness on the same machine, and so
on. 22 were caught within 5,000 seeds.

Two of the misses were a surprise: removing either check on a witness's reading changed nothing. I had assumed
that a jump of years gives a clock that is years wrong. It does not, since the drift allowed for so long an age
makes the clock refuse. The model's "arbitrarily wrong and unaware" was never simulated. A fault that shifts the
readings themselves now does that, and they are caught at seeds 87 and 1,796. A third, a Fence answered before it
is durable, was caught in a later run, at seed 3,504.

**Three still pass 20,000 seeds**, so there the seeds are no evidence. Each now has a directed test in
`crates/engine/src/replica/tests.rs`, which feeds one replica the exact messages. With the fault planted,
that test failed and no other in the engine did.

| planted fault | caught by |
|---|---|
| A rejoining replica votes again in the term it may have voted in. | `a_restarted_replica_votes_only_above_every_reported_term`, and `models/rejoin.pml` |
| It does not wait for a learner whose promotion is in someone's log. | A test that was removed when [crash vectors](crash-vectors.md) came |
| A leader re-creates, under the same id, a replica that it did not just admit. Planted twice: for any learner, and for one whose node has restarted. | Likewise |

## At full size
`meridian sim --large`: 600 nodes, 2,000 groups, three regions 60 ms apart, 120,000 transfers a second between
uniformly chosen wallets, each with a strong read. It took about 95 s, and there are [newer figures](bugs/large-run-of-lookups.md). **These are simulated figures:** a turn
takes no time, nothing paces a lane, and frames are counted as the engine emits them, before any relay.

| each second, mean (busiest) node | frames | bytes | syncs |
|---|---|---|---|
| idle | 75 (90) | 13,078 (14,080) | 0 |
| loaded | 4,175 (5,345) | 537,539 (689,911) | 1,490 (1,711) |

A transfer within a region took 62.1 ms at p99, and across two 122.1 ms: one round trip, and two. After a node
crashed, the last transfer sent in the second around it was answered 1.03 s later. Under load that is 21 frames
for a transfer and its read, because 60 transfers a second on a group leave nothing to batch.
