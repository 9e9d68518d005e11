# The checks after the last fix

The simulator and the long chaos ran at `012e714`. After it, `ea8d359` changed the weight of a page of totals in the node, and it and `4912530` took a change out of the Rust client.
The first 100,000 seeds, at `0f1e775`, [found a wrong reading of the clock](bugs-found-by-simulation.md#the-clock), and everything was started again after that fix.

| check | command | result |
|---|---|---|
| simulation | `meridian sim --seeds 0..100000` | 0 violations |
| each safeguard off | `meridian sim --seeds 0..500 --without NAME`, which stops after ten or so failures | caught in 25 of 31 seeds (`commit-wait`), 15 of 48 (`second-clock`), 11 of 165 (`liar-filter`), 17 of 183 (`rejoin`) and 5 of 500 (`lease`) |
| 30 minutes of chaos | `meridian chaos --seconds 1800 --seed 11 --shards 2000 --rate 2000 --wallets 20000 --lanes 2` | 3,636,099 transfer lines, 2,327 audits, none missed, 0 violations; longest wait 9.5 s |
| 15 minutes at a rate that brings waves | `meridian chaos --seconds 900 --seed 12 --rate 15000 --wallets 200000 --lanes 3` | at `012e714`, `ea8d359` and `4912530`: 13,635,456 transfer lines, none missed, 0 violations; longest waits 8.0, 9.2 and 7.4 s. With `--shards 2000` at `4912530`, the same and 7.2 s |
| the audit's client and checker on five VMs, with power cuts | [below](#on-separate-machines) | 0 violations in 3,293,245 tries, at `ea8d359` |
| the [independent audit](#the-independent-audit), on the node code of `ea8d359` | `checkers/audit/whole` | 0 violations in 58.8M tries. At `0f1e775` four runs of nine had failed on needless refusals, which `ea8d359` mends. |
| a region cut off from 600 nodes | [scale.md](runs-on-many-machines.md) | no wrong answer, but **two runs failed** on [a client that collapsed](region-cut-at-600.md#a-client-that-collapsed), which is not mended |
| the [benchmarks](performance-of-0.1.0.md) | `scripts/bench.sh` | 0 violations |

The changed fault tests have their verdicts in [review](review.md).

## The independent audit

A release build was audited on one machine by someone who wrote none of it. [The audit's own journal](independent-audit.md#after-shared-reads-and-shedding)
lists the promises with their checks. Up to five runs at a time shared 16 cores of a host that had other work too, and all took 23 minutes.

The final build was `012e714` with the fix below, made before that fix had landed. `ea8d359` differs from it in how one name is imported, and in the Rust client,
which the audit does not use.

| run in [`whole`](../checkers/audit/whole) | cluster | episodes | tries, final build | broken | broken at `0f1e775` |
|---|---|---|---|---|---|
| `classic` | 3 nodes | 40 | 12,456,849 | 0 | 0 |
| `regions` | 6 nodes, 3 regions | 43 | 4,355,938 | 0 | **15** |
| `relays` | 9 nodes | 40 | 2,970,328 | 0 | **2** |
| `classic-aimed` | 4 nodes | 40 | 4,650,963 | 0 | 0 |
| `regions-aimed` | 6 nodes, 3 regions | 43 | 3,776,504 | 0 | **12** |
| `ballast` | 3 nodes | 14 | 3,940,724 | 0 | 0 |
| `region-cuts` | 12 nodes, 3 regions | 9 | 1,244,935 | 0 | **9** |
| `aimed` | 4 nodes | 18 | 4,172,355 | 0 | 0 |
| `aimed-in-waves` | 6 nodes, 3 regions | 18 | 9,623,846 | 0 | 0 |
| `crowded` | 6 nodes | 16 | 2,421,940 | 0 | not run |
| `crowded-in-waves` | 6 nodes | 16 | 6,640,212 | 0 | not run |
| `crowded-regions` | 9 nodes, 3 regions | 16 | 2,586,299 | 0 | not run |

No node panicked. The longest healing took 16 s, with ballast. All 1,082,953 requests that a majority owed during a fault, or after a shortage of CPU, were served.

**The runs that failed.** At `0f1e775` no answer in 46.8M tries was wrong, but four runs broke the rule that a majority serves 99% of its requests while a fault lasts.
They refused 1,369 such requests as overloaded. Our first guess was the new shedding, and it was wrong. The refusals came in bursts of 5 to 10 ms, each just after an audit had reached that node.
`faa0013` had made a page of totals four times as long, and a lane's inbox still weighed it by its rows. So 32 pages filled the inbox, and one audit asks for up to 96 at once.
It needed no fault. `ea8d359` weighs such a page less. The audit, its seeds and its limits were left as they were, and it was run once more.

At `0f1e775`, `regions-aimed` was started by hand, since the auditor's own rehearsal held its ports at first and it never began. The last three runs were called off for the new build.

**Left unexplained.** `classic` had 273,676 transfers refused as overloaded, against 36,720 at `f5ea33f`. None was in a period when service was owed.
Its surges offer ten times the load, and this time it had fewer cores.

**What the twelve runs reached,** mostly by the nodes' counters:

| | |
|---|---|
| reads that shared a question, and reads that moved back | 1,961,229 and 705,426 |
| requests shed for a leader's delay | 1,246,139 |
| rests of transfers that had lost on a thin wallet | 1,409,362 |
| groups whose replicas `rebalance` moved, and groups lent | 50 and 80 |
| audits whose totals were checked | 46,529 |
| hasty transfers, rides, and votes from followers | 3,037,811, 1,690,040 and 5,608,551 |
| declines dated back; all declines, each checked at its place in the order | 480,953; 8,910,236 |
| seconds that a node spent in waves | 3,988 of 17,394 |

## On separate machines

The same client and checker ran against five nodes on VMs of 2 cores, for 150 s of faults: power lost on one node and, four times, on all five in turn within 3 s,
slow disks, partitions both ways and one way, a pause, wrong clocks with two lying masters, lost and reordered packets, SIGTERM, and an old disk.
No rule was broken and no node panicked. It was one region, and it did not check progress during a fault.
