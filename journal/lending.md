# Leaders that follow the load

**Problem.** On 48 VMs, one that was slow or lost a core to other guests sank the run, and the hot wallets' nodes led as many other
groups as anyone ([hot-group-at-48](hot-group-at-48.md)). Only an operator could move a leader.

All of this [has since been replaced](health.md) by a measure of how late a node is, and the settings that it names are gone. So is [fleeing](pruning.md#lending-and-fleeing), which came later.

## Who decides
A central balancer sees everything, but it polls every node, and takes a new cluster file for each move. That is too slow for a
neighbour that steals CPU for twenty seconds. A leader already hears from its followers many times a second and can hand over in
three round trips, so it decides alone, from nine more bytes in each frame. The price is that a group can go only to its own followers.
Each move is also announced to every lane, as after any election, so moves must be rare.

**Load** is running time, plus time waiting for a core, plus the threads' part of stolen time. CPU time alone would show a starved node as
the idlest. Load alone is not enough either: it cannot tell a hot group, which would only take the trouble along, from a slow machine.
So a lane also says how much work it has, and load over work is its price.

## What it gains
Nine node processes with a lane and a core each, 72 groups, `peak` at 200,000/s for 24 s. For 14 s two busy loops share one node's core.
The runs alternated, on a host busy with builds, with a fixed cadence of 5 / 1 / 0.5 ms (`98b4fe5`).

| | p50 / p99 / p99.9 ms | worst second's p99 while starved | that node's load | handovers |
|---|---|---|---|---|
| `MERIDIAN_SHED_ABOVE=0` | 10.6 / 343 / 1,038 | 1,106 | up to 177% | 0 |
| again | 10.6 / 1,435 / 4,727 | 4,915 | up to 176% | 0 |
| **lending** | 9.3 / 18.6 / 27 | 28 | 70 to 78% | 22 |
| again | 9.8 / 20.4 / 32 | 34 | 72 to 77% | 22 |

The node had lent six of its eight groups within about 3 s, and all within 5. It had them back 3 to 5 s after the loops ended.
Nothing was missed in any run.

With three nodes on one machine nothing was lent, at 120,000, 600,000 or 900,000/s. Each lane there leads one group, and a hot one
would be as hot anywhere. So it neither helps nor hurts.

## Keeping it still
The first version (`6e2022e`) lent whenever the follower would stay under 0.8 of the leader's load, and returned whenever the owner
would be no fuller. On real processes, with a threshold of 50% and a neighbour that hardly hurt, it made 39 moves in 26 s and gained nothing.
Its tests in the simulator passed, until an unrelated change made messages shorter. We then ran them with four seeds at three loads.

| what went wrong | cure |
|---|---|
| Lending stopped exactly at the point where it starts, so noise moved one more group 10 s later. | It starts at 0.78 and goes on to 0.85. |
| Noise on two nodes was as large as the gap between lending and returning. | The cause must last: 0.8 s for a loan, 2 s for a return. |
| A forecast runs high, since some load comes with any work at all. After a restart, equal nodes kept each other's groups. | A lane says what its load would be with just its own groups. If that is within 15% of the borrower's, they go back. |
| Simply giving returns 12% of slack cured that, but groups around a hot one then moved late, or to and fro, in 11 of 12 runs. | Dropped for the row above. |
| A node that had just recovered looked idle, and was lent others' groups before its own came back. | Room is kept for its own, and a borrowed group leaves before a lane's own. |

All 12 runs of all six tests then passed. On real processes a hot wallet's node still lent and took back a few groups, since its load
lay around the threshold.

## Not solved
- **Load is far from proportional to work**, since a busy thread takes larger batches. A node that had lent all its groups still stood at
  75% with a third of a core. It goes on following, witnessing and relaying, and nothing moves those.
- With equal nodes, a node's groups mostly have the same few followers, and one of them took six of the eight.
- The simulator's load is made up from bytes, and slows nothing. It checks the rules and the promises, not the gain.
- The count of stolen time was not exercised in any run here.
