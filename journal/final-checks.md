# The checks after the last fix

All at `f5ea33f`. Later commits change documents and one step of the audit, and make one small tidying of the engine and the waves, after which CI and 20,000 seeds were run again.

| check | command | result |
|---|---|---|
| simulation | `meridian sim --seeds 0..100000` | 0 violations |
| each safeguard off | `meridian sim --seeds 0..500 --without NAME`, which stops after ten or so failures | caught in 19 of 22 seeds (`commit-wait`), 14 of 36 (`second-clock`), 10 of 134 (`liar-filter`), 13 of 160 (`rejoin`) and 7 of 500 (`lease`) |
| 30 minutes of chaos | `meridian chaos --seconds 1800 --seed 11 --shards 2000 --rate 2000 --wallets 20000 --lanes 2` | 3,636,099 transfer lines, 2,378 audits, none missed, 0 violations; longest wait 7.0 s |
| 15 minutes at a rate that brings waves | `meridian chaos --seconds 900 --seed 12 --shards 2000 --rate 15000 --wallets 200000 --lanes 3` | 13,635,491 transfer lines, 1,292 audits, 0 violations. **167 requests passed their 10 s deadline**, where `161b938` had none; the host was also running the audit and the other chaos. |
| the audit's client and checker on five VMs, with power cuts | [below](#on-separate-machines) | 0 violations in 2,935,779 tries |
| the [independent audit](#the-independent-audit), at `f5ea33f` | `checkers/audit/whole` | no wrong answer in 49.4M tries; one run of ten failed, through a step of the audit's own |
| the [benchmarks](../docs/performance.md) | `scripts/bench.sh` | 0 violations |

The changed fault tests have their verdicts in [review](review.md).

## The independent audit

A release build of `f5ea33f` was audited on one machine by someone who wrote none of it. [The audit's own journal](independent-audit.md)
lists the promises with their checks. Five runs at a time shared 20 cores, on a host that was also running chaos and the simulator.

| run in [`whole`](../checkers/audit/whole) | cluster | episodes | tries | broken |
|---|---|---|---|---|
| `classic` | 3 nodes | 40 | 12,029,919 | 0 |
| `regions` | 6 nodes, 3 regions | 43 | 4,259,223 | 0 |
| `relays` | 9 nodes | 40 | 2,964,829 | 0 |
| `ballast` | 3 nodes | 14 | 4,107,568 | 0 |
| `region-cuts` | 12 nodes, 3 regions | 9 | 1,273,003 | 0 |
| `classic-aimed` | 4 nodes | 40 | 4,399,238 | 0 |
| `aimed` | 4 nodes | 18 | 4,375,224 | 0 |
| `aimed-in-waves` | 6 nodes, 3 regions | 18 | 9,646,312 | 0 |
| `regions-aimed` | 6 nodes, 3 regions | 31 of 43 | 2,578,850 | **did not recover** |
| the same, with one step replaced | | 43 | 3,759,381 | 0 |

`regions` was started by hand, since another cluster held its ports at first and it never began. No node panicked. The longest
healing took 17 s, with ballast. All 931,849 requests that a majority owed during a fault were served.

**The run that failed.** `empty-disk-kill-all` ends in a wait that only an operator can end, and the audit said `release` a fixed 4 s after
starting the nodes. This time they took 4 to 5 s to open 0.5 GB of log each, while two other clusters restarted too. The command failed,
which the audit took to mean that nothing needed it. It kept no message, but the nodes' logs show that they were only just starting. So 18 groups
waited, as promised. A `release` by hand freed all 18. The record was then closed with lookups and the journal, and breaks no rule but that of recovery.

No document says how soon a node starts, so the step was wrong. It was replaced in `4279018`: the word comes no sooner than before, and only once the nodes serve.
One that does not within 10 s of its start fails the run. The seed was then run once.

Someone who had not written that change read it with the failed run's logs, and found the test wrong and the new step as strict on all that is promised.
It now lets a start take 10 s, where it had allowed 4, and its deadlines for recovery begin that much later. It no longer races `release` with a start. The logs do not show why the start was slow.

**What the nine complete runs reached,** by the nodes' counters:

| | |
|---|---|
| votes from followers, and commits that a leader heard of before its own Prepare had committed | 4,922,612 and 132,675 |
| hasty transfers | 2,121,980 |
| those at a front whose clock was behind true time and unaware, and at one ahead | 2,623 and 1,329 |
| those at other fronts of its region meanwhile, some with it as their participant | 9,346 |
| rides, and those that came to nothing | 1,243,069 and 42,670 |
| declines dated back; all declines, each checked at its place in the order | 386,601; 8,301,220 |
| groups lent | 47. In one of the six episodes on lending, none. |
| seconds that a node spent in waves, in `aimed-in-waves` | 478 of 1,691 |

`whole` was first written with aimed rates of 12,000 and 14,000, which were guesses. Before it was ever run they were set to those of two trial runs that had
passed and had reached waves. No run had failed at any rate.

## On separate machines

The same client and checker ran against five nodes on VMs of 2 cores, for 150 s of faults: power lost on one node and, four times, on all five in turn within 3 s,
slow disks, partitions both ways and one way, a pause, wrong clocks with two lying masters, lost and reordered packets, SIGTERM, and an old disk.
No rule was broken and no node panicked. It reached 110,426 hasty transfers, 49,786 rides and 153 loans. It was one region, and it did not check progress during a fault.
