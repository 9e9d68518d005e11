# What is known to be open

The faults that were known at `7f03ef9` are mended, and each review of the mends then found rarer ones. This is what was left when the last ended.
No case here is known to lose data. [Two](#wrong-answers-after-steps-of-all-sources) give a wrong answer. Each needs a step of all time sources, and other faults with it.

## The reviews have not converged
| area | rounds | lost data or wrong answers found in each | what they had in common |
|---|---|---|---|
| [The clock](reviews-of-the-clock.md) | 9 | 1, 2, 1, 2, 2, 2, 4, 4, 6 | All sources step, once or twice, while some nodes or masters are away. Two of the last six are open. |
| [Replication](reviews-of-replication.md) | 10 | 5, 2, 0, 2, 3, 1, 2, 1, 1, 2 | From the fourth to the sixth: a truthful write-off that was believed for too long, or went by an old answer. The seventh, ninth and tenth: evidence from different moments. The tenth's two were in the operator's commands, which no seed runs, and one needed a lost majority. |

One clean round was followed by three that were not, so one clean round is weak evidence. Both areas have been mended an instance at a time, and the
last mends are in no model. The next step should be a design and not another patch:

- Write-offs have since been [designed anew](write-offs.md), and are in the models. One review has attacked that design, and found no fault in it.
- The clock now has [one rule, with a model](two-bounds.md). Its four reviews found two, four, four and six wrong answers. The model has one step and no masters, and all of the last six lie outside it.

## Wrong answers after steps of all sources
Each breaks a promise as that is written, and has an ignored test. [Round 9](reviews-of-the-clock.md#round-9-at-b54a988-five-wrong-answers-of-which-three-are-open) has the stories and what might mend them.

| what happens | the test |
|---|---|
| All sources step forward and soon back. Two nodes that are cut off from their peers restart while their clocks wait for the higher line, and then answer from below it. | `a_restart_does_not_make_a_node_forget_a_higher_line` in `sim/tests/clocks.rs` |
| Two masters step, one stays on the old line, and two die just before they would have stepped. A node serves the old line for over a second, while other regions serve the new after 400 ms. | `what_late_masters_said_during_a_step_does_not_hide_it` in `clock/tests/clock/promises.rs` |

## Other things
- **The audit's run `aimed` fails,** twice out of two, at `2d8050d` and `751e426`. In `sick-wrong-clock` a starved node does not fall sick and hand over within 8 s, so that run's later episodes are not played. No answer was wrong.
  Its turns took up to 600 ms, and the logs show no election and no handover meanwhile. So this looks like a real miss of `lane/health.rs`, whose cause is not known. The episode is unchanged.
- Lending for load works only with the links' gap, which [came back for its sake](second-pruning.md#the-links-gap-came-back).
- Two checks are weaker than they were. `cluster/unary.rs` no longer sends its 300 calls at once, and the audit's `slow-masters` no longer asks that `status` shows every node serving. See [the store's review](reviews-of-the-store.md).
- [On separate machines](sick-machines.md), a killed or paused node costs 655 to 852 ms across regions, a client's backlog outlasts an outage by seconds, and slow masters are ridden out for only 8 or 9 s under the references.
- After parted cluster files are mended, and until the cluster is whole, a write-off [cannot know](reviews-of-replication.md#a-stand-in-that-the-chosen-file-never-listed) of a copy that the other file put on a node which is now down.
- A node whose counter has lost time, and whose masters correct it after it has heard a proof, waits up to 1.4 s from that proof. That was not measured under load.
- A node whose counter jumps while only one other machine hears it, even by a detour, waits for up to 2.8 s, where it [used not to](two-bounds.md#what-it-costs).
- After [a hung disk](sick-disk.md) heals, its catching up can double p99 for two seconds.
- A lane still waits for its disk when it installs, erases or quarantines a replica. If the disk hangs just then, the whole node is as if paused.
- A dead node [costs more than the aim](failover.md) across regions (570 ms against 430), where it was a relay of the grid (789 ms against 250), and on real processes of a busy host (234 to 296 ms, and seconds if a survivor's one lane has no room for its share).
- **A test passes only just.** `a_few_starved_payers_do_not_block_the_merchants_reads` in `sim/tests/overload.rs` wants 90% of the reads served. It failed with 89 at `65f71a6`, and passes since an unrelated change gave its seed another story. [A shorter header should mend it](failover.md#a-design-that-is-built-and-not-kept).
- A design that shortens the waits for a killed node and a cut link, and lets a copy go round a cut, is in `1a1663b`. It is [reverted](failover.md#a-design-that-is-built-and-not-kept), since that test then serves 87%.
- The last node to recover from a common overload can probably still fall sick seconds later, and hand its groups on for nothing. That commit has a mend in `lane/health.rs`, with no test of its own.
- A copy of a replica takes no detour, so a repair or a move can wait for a cut link.
- Two nodes that sleep across a step of all sources, and wake at the same moment, serve the old time until their masters answer. The promises leave that outside, but each could tell that it had slept.
- In a ring of six nodes in which every working link crosses between regions, the longest wait is over the aim of 1.18 s. The story is an ignored test in `sim/tests/cut_links.rs`.
- A flood of wide transfers in the largest batches raises other payers' p99 about fourfold, and old wide reads that never stop two- to threefold. Nothing is missed,
  but [the aim](bulk-beside-payers.md) was twice at most.
- 600,000/s for 45 s has a p99 of [25.4 to 57 ms](../docs/performance.md#the-present-version), and high rates cost up to a seventh more CPU than at `7f03ef9`. A host that steals much makes a light load wait for batches.
- [An aged ledger](aged-ledger.md) held 120,000/s within 25 ms only in a short run at half the size, and missed it on a busy disk. After a start its first seconds are slow, and we expect the same after a change of leader.
- A transfer is written in [233 bytes](fewer-bytes.md) only while history has two levels, and without the log's zeros and part-filled pages. Packing costs the store about an eighth more CPU.
- A node that loses packets is tried again when it has led nothing for a while, and a hot group never leaves a slow machine that it fills by itself. [There is more](health.md#not-solved).
- One hot payer is slower than before the new [batching](batching.md). That was mostly when its group was lent between equal machines, which [no longer happens](health.md).
- The excess of an overload is [not refused at once](../docs/flow-control.md#admission), but after 2 to 3.5 s.
- The engine, node and client are [two fifths larger](second-pruning.md#counts) than at `7f03ef9`, where the aim was smaller.
- By reading: a front with a healthy disk still refuses most requests for a leader whose group has two disks at over 400 ms a sync, however light the load.
- `batch-job` takes 8 to 53% longer than at `7f03ef9`, [partly for the cost of checking each posting](second-pruning.md#batch-job). On a host whose speed varies, a load just past capacity has a p99 of over 100 ms. [Admission](excess.md#what-it-costs-and-what-is-still-poor) has other weak spots too.
- The simulator's [median near capacity](simulated-costs.md#a-third-round) is up to five times too low.
- [Unary callers](unary-calls.md) miss three aims: one caller waits 0.9 to 1.5 ms and not 0.8, a thousand get 22,000 a core-second and not 30,000, and 10,000 connections have not been seen to hold 25 ms at 120,000/s.
