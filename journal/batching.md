# One rule for batching

## The problem
A dozen mechanisms decided when work moved: [waves](waves.md), company, a heavy mode, [slack](light-loads.md), a [cadence](cadence.md), paces, a linger, a write budget and more.
Three estimators set them: the host's idle time, an absolute rate, and the benchmark's 25 ms. The simulator ran none, and unary calls went round them.
They spent latency on CPU that nobody needed: at 5,000/s on an idle machine, a transfer's median was 8.9 ms.

Figures are `scripts/bench.sh peak --wallets 2000000 --seconds 3` on a 32-core VM, one run each unless it says otherwise: the median and p99 of transfers
in ms, and then the servers' cores. "Old" is `7f03ef9`, which also lacks fixes that cost about 8% of the CPU. † marks a run during which the host stole 15% or so of the CPU.

## Five designs
All are in `7dd1adf`, behind the switches of `MERIDIAN_TRY`.

| design | 5,000/s | 120,000/s | 600,000/s |
|---|---|---|---|
| old | 8.9, 13.7; 1.2 | 10.5, 15.9; 2.2 | 11.3, 17.2; 9.6 |
| A. Self-clocked: the next batch starts when 3/4 of the last is answered, and a group has one entry under way | 2.1, 4.2; 3.8 | 5.7, 13.2; 4.8 | 13.4, 30.1; 15.3 † |
| B. A period on a ladder, which follows the time that transfers take | 2.7, 4.7; 3.5 | 5.5, 8.9; 4.0 | 25.6, 43.4; 9.4 † |
| C. A period that follows each lane's load | 2.3, 5.0; 3.0 (another machine) | 4.9, 8.3; 4.0 | not run |
| D. The node's load times the time that an entry takes | 2.9, 5.1; 3.2 | 5.6, 8.8; 3.7 | 28.0, 54.6; 10.7 † |
| **E. The node's load, less if batches would be small** | 2.1, 3.6; 4.0 | 5.6, 8.2; 3.7 | 11.7, 17.6; 12.2 (proposals not yet aligned) |

**A** is the simplest, and as good as any at a light load. But 18 fronts that keep their own time reach a group at 18 different moments, so it made
12,100 entries and 6,000 syncs a second at 120,000/s, against 7,100 and 2,800 for D. It also waits for answers, so it needs a timer after all, for a leader that is dead.

**B and D feed on themselves.** A longer period makes a larger batch, which takes longer to cross, which lengthens the period. Both went to the top rung of 12 ms
at 600,000/s, and D went to 6 ms at 120,000/s whenever the host was noisy. They would also go there for a slow disk or for replicas in another region, where waiting saves nothing.

**C** divides the load by the number of lanes, so the same work gives a node of one lane six times the period of a node of six. That was reasoned, not measured.

**E** times nothing, so no peer can move it. Its feedback is negative: a longer period lowers the load.

## What we had wrong
- *A thread's load tells how much work it has.* One thread was 78% busy at 5,000/s and 77% at 120,000/s, because it fills its time with smaller turns.
  So E also asks how many requests a batch would have. That is a count and not a rate, but with the load it does come to about 3,000 requests a second for a lane.
- *The same goes for the crew.* It took a full thread for an overloaded one, and spread the lanes: 6.6 cores against 4.2, at the same latency (another machine).
  It now also needs most of the thread's time to go in rounds of over 1 ms, or the thread to stay over 95% busy.
  Without that last clause `bank` at 120,000/s sat on one thread, and confirmed 90,000 a second against the old 106,000.
- *Waiting for a core means that cores are short.* On an idle VM at 500/s, 22% of the threads' time was such waiting. Only what is beyond 25% counts.
- *A node that is short of cores always gains by waiting.* At 400,000/s on 12 cores the period went to 12 ms, for a median of 24 ms and no saving. Hence the limit of 256 requests.

## Each mechanism taken out
With E, except where a D is shown. The rows whose first figure is 4.2 cores, and those at 600,000/s, are from before proposals were aligned.

| without | case | with it | without it | verdict |
|---|---|---|---|---|
| proposing at instants of true time | 120,000/s | 5.6, 8.2; 3.7 | 5.6, 9.0; 4.2 | kept. Once a period took 3.4 cores, but had a p99 of 21.0 against 17.6 at 600,000/s |
| the log's wait (D) | 120,000/s | 5.6, 8.8; 3.7 | 5.4, 9.0; 4.2 | kept |
| pace | 600,000/s | 11.7, 17.6; 12.2 | 12.2, 21.7; 15.8 | kept |
| stamp lead | 120,000/s, reads' p99 | 6.9 | 10.8 | kept. At 600,000/s it was 13.7 against 19.0, but `fundraiser` had 19.8 with it and 12.7 without |
| haste | 120,000/s (D); 600,000/s; 500/s, medians | 5.6; 11.7; 1.8 | 6.5; 14.3; 2.0 | kept |
| the crew's planner, for three threads | 120,000/s | 5.6, 9.0; 4.2 | 10.1, 15.4; 4.5 | kept. At 600,000/s, six threads had 12.7, 22.4; 13.0 |
| the links' gap | 18 nodes, 20,000/s | 8.2, 21.3; 15.1 | 11.0, 23.1; 14.4 | kept, on weak evidence. It replaces the write budget |
| the client's gap (D) | 120,000/s | 5.6, 8.8; 3.7 | 5.9, 9.8; 4.0 | kept, on weak evidence. It replaces a wait for each node in use |
| burst detection | p99 of `bursts`, `renewals`; with D, `flash-sale`, `payroll` | 21.2, 30.3; 20.5, 36.0 | 21.2, 30.8; 18.2, 41.1 | **removed** |
| one lane for all reads | 120,000/s | 5.6, 9.0; 4.2 | 5.5, 8.4; 3.9 | **removed** |
| relief | `hot-debit` at 300,000/s | 14.1, 113; none missed | median 67; 79,211 missed | kept. `flash-sale` and `payroll` did not need it |

## The result
`6b83153` against the old build, on the same VM, in turn. No run broke a promise.

| case | old | new |
|---|---|---|
| 500/s; 5,000/s | not run; 8.9, 13.7; 1.2 (earlier) | 1.4, 2.7; 1.4 and 1.6, 3.1; 3.8 |
| 120,000/s, 40M wallets, 5 s, on a noisy host | 10.3, 15.7; 3.9 | **7.8, 16.2; 5.1** and **7.2, 14.9; 4.7** |
| 160,000/s | 10.6, 16.3; 3.4 | 7.4, 13.9; 5.1 |
| 600,000/s, 40M wallets, 5 s | 12.4, 22.0; 13.5, on a noisy host | 12.1, 18.9; 13.0, on a quiet one. Its parent had 13.0, 26.7; 14.3, on the noisy one |
| 800,000/s | 12.4, 20.6; 14.7 | **15.3, 24.2; 17.2** |
| `hot-debit` at 300,000/s | 12.7, 23.3; 3.0 | **14.1, 113; 3.6** |

| p99 of | `bank` | `swaps` | `split-bills` | `ping-pong` | `baskets` | `fundraiser` | `flash-sale` | `ticks` | `payroll` | `batch-job` |
|---|---|---|---|---|---|---|---|---|---|---|
| old | 15.9 | 18.1 | 18.5 | 17.9 | 15.3 | 14.2 (earlier) | 21.2 | 17.1 | 36.0 | 243 |
| new | 10.5 | 11.4 | 16.1 | 9.8 | 9.1 | 6.0 | 19.1 | 17.4 | **43.2** | **362** |

## What it costs, and what is still wrong
- **Light loads take two to three times the CPU**: 3.8 cores against 1.2 at 5,000/s. That is the trade that we chose.
- **120,000/s is at the edge of one thread.** With 2M wallets on a quiet host it fits, at a period of 3 ms. With 40M on a noisy one we aimed for 6 and 12 ms and 25,000 a core-second,
  and got 7.2 to 7.8, 15 to 16, and 22,000 to 24,000. Probably the lanes spread, which raises the load and doubles the period, and then gather again. [The second look](#a-second-look) traced it.
  A lane has some 13 turns for each batch, because its frames come from 17 others, and that is where the thread's time goes.
- **`hot-debit` has single seconds with a p99 of 100 ms.** We suspect the planner's attempts to gather: while it tried more readily, 350,000/s had a p99 of 1.5 s. It is more likely lending: see below.
- **`batch-job` is slower.** It is not the loss of burst detection (325 ms with it and 316 without, where the old build had 258), and spreading to all threads at once did not help.
  Admission changed in the same span, and we did not separate the two.
- **Thin wallets at four times their usual rate** confirmed fewer while the planner kept them on one thread. They were not run again after its last change.
- **Large clusters were not measured on real machines.** With 18 nodes on one machine, an earlier form of E had 8.2, 21.3; 15.1 against the old 7.8, 17.4; 11.7.

## A second look
Most of what this found has [since been mended](main-job.md).

We logged every weighing of the crew: its plan, each lane's load and the period. "Shared" figures are from 12 cores of a machine that was busy with builds, and show causes better than sizes.

**The planner undoes its own gathering.** It discounts the loads to decide that the lanes would fit one thread, but keeps them as they were. At 120,000/s and 3 ms they sum to 1.05 with hands
and 0.65 without. So the next weighing sees a saturated thread, spreads the lanes, and doubles the wait for another try. `b87f0be` discounts the loads when the lanes gather.
The accident also keeps it from trying loads that do not fit, so that commit lowers the limit from 0.76 to 0.7. One binary ran both rules in turn, on a quiet VM:

| case | before | after |
|---|---|---|
| 5,000/s | 1.8, 3.3; 3.9 | 1.5, 2.9; 3.8 |
| 120,000/s, 40M wallets | 7.0, 14.1; 4.8 and 5.9, 11.4; 4.0 | 6.5, 12.9; 4.2 and 5.6, 8.8; 3.8 |
| 160,000/s | 9.3, 15.0; 5.4 and 6.4, 13.4; 4.9 | 7.3, 14.2; 5.0 and 6.3, 12.5; 4.7 |
| 220,000/s | 10.4, 15.8; 5.5 and 10.2, 16.3; 5.4 | 10.1, 15.7; 5.4 and 8.9, 15.4; 5.1 |
| 300,000/s | 10.4, 15.7; 6.4 | 10.5, 15.8; 6.2 |
| 600,000/s | 11.8, 17.5; 12.5 | 11.7, 16.9; 12.4 |
| `bursts` | 11.8, 18.5; 0.5 | 11.8, **20.8**; 0.4 |
| `hot-debit` at 350,000/s, with two lendings each | 61, 1,252 | **149, and 57,590 missed** |

All six pairs from 120,000 to 220,000/s favour it, but by no more than runs differ. At 120,000/s it met 25,000 a core-second twice, and 6 and 12 ms once.
**We took it out again**, because it had the two worst runs of `hot-debit`. Shared, in dev builds at 280,000/s, its p99s were 605, 42 and 34 against 46, 18 and 35. That may be chance, since
all but the 18 lent the group. But it also discounts a lane just short of hot, whose load would not shrink. Try it again once lending is mended.

What is still worse, and what we know of why:
- **`hot-debit`'s bad seconds mostly come with lending.** The hot lane's load is about 0.62 and its followers' 0.08. A follower is forecast at six times its load, which is
  just under 0.78 of the leader's, so an equal machine looks stronger. The group moves, to a node whose lanes are gathered and have no relief, and may move again. Shared, at 300,000/s,
  a run with no lending had 5.2, 8.7, and one with it had a second at 54 ms. The old build lent nothing in two runs, but had seconds at 63 and 68 ms too.
  At 350,000/s the lane is nearly full. With `MERIDIAN_LEND_ABOVE=0` it had 21, 266 and missed none, so lending is not all of it. The forecast for a group that is most of its lane's work needs mending, and we did not mend it.
- **With hands, the period flaps between 3 and 6 ms**, from 120,000 to at least 200,000/s. A node takes 1.7 cores at 3 ms and 1.15 at 6, on either side of the step at 1.2. The p99 is then that of 6 ms.
  Holding it at 3 ms gave 5.2, 9.1 but 5.8 cores (shared).
- **High rates take about 17% more CPU.** Shared, at 500,000/s, it was 8.1 cores against 7.0, with 2% more entries and frames, 5% more packets and 13% more turns.
  So batches are as large as they were, and the cost is probably in each request. We took no profile.
- **The traces did not repeat their losses**, shared. Old against new, `payroll` had a p99 of 32 and 29, and `batch-job` 1,320 and 1,338 (short of cores, so that says little).
  At four times its rate `swaps` confirmed 15,200 and 15,000 a second. `bank` did confirm fewer: 115,200 and 108,500, then 106,500 and 102,300.
  Spreading without waiting for a backlog gave it 115,100 once and 92,900 once, so that rule stays.
