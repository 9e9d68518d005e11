# Performance of 0.1.0 and earlier versions

This was the manual's page until shortly after 0.1.0, and "present" means that time. [performance.md](../docs/performance.md) has today's figures.

## The present version
These are four runs each of `scripts/bench.sh peak --rate R --seconds S --wallets W`, with three nodes on a 32-core AMD EPYC VM. Nothing was missed. Times are in milliseconds.
They alternated with [runs of 0.1.0](cost-of-evidence.md), and the two differ by less than either varies.

| case | figure | runs |
|---|---|---|
| 5,000/s, 1M wallets, 4 s | transfers' median | 2.1, 2.4, 2.4, 2.6 |
| | their p99 | 3.6, 4.1, 4.0, 4.3 |
| | strong reads' median | 2.7, 3.1, 3.1, 3.3 |
| | their p99 | 6.4, 7.1, 6.9, 7.4 |
| 120,000/s, 40M wallets, 12 s | transfers' median | 5.6, 6.0, 6.3, 6.2 |
| | their p99 | 9.2, 10.0, 9.8, 10.6 |
| | strong reads' median | 6.0, 7.0, 7.2, 7.2 |
| | their p99 | 11.0, 11.8, 11.5, 12.4 |
| | confirmed per core-second | 32,600, 25,300, 20,600, 22,700 |

At 120,000/s a transfer's p99 is at the edge of its [target](#targets) of 10 ms, and **a strong read's misses it.**

### Holds
These are three runs of `scripts/bench.sh restart --workload cards --open-holds 10000000 --rate 120000 --seconds 50 --wallets 40000000` at `61a9a41`, before commit was batched, on a 32-core AMD EPYC VM.

| p99, ms | missed | cores | restart of all nodes, s | wait for the host's CPUs, s |
|---|---|---|---|---|
| 17.6 | 0 | 7.3 | 10.1 | 0.5 |
| 20.5 | 0 | 8.4 | 10.6 | 158 |
| 490 | 13 | 9.3 | 13.6 | 363 |

The last column also covers two short runs of `peak` before each.

### The feed
Three runs each of `scripts/bench.sh feed --rate R --consumers N --seconds 12` on that VM with 1M wallets, alternating with `peak`. Nothing was missed.
An event's delay runs from its timestamp to its arrival in the Rust client. Times are in milliseconds.

| case | events' delay, p99 | transfers' p99 | the same with no feed | server cores | the same with no feed |
|---|---|---|---|---|---|
| 120,000/s, one consumer | 52, 51, 51 | 9.4, 9.5, 9.5 | 9.3, 10.0, 10.2 | 4.0, 4.6, 3.7 | 3.9, 4.1, 4.2 |
| 600,000/s, six consumers | 56, 59, 64 | 19.7, 19.0, 24.6 | 17.9, 20.6, 21.3 | 13.6, 12.9, 15.1 | 11.9, 12.5, 13.0 |

Other clients are [slower](../clients/conformance/README.md#timings). One Python consumer takes about 80,000 events a second.

Everything else on this page is from before `a56edbc`, and has not been measured again. Since then each strong read has come to wait for a majority, so reads take longer than is shown here.

## At `65f71a6`
Against `7f03ef9`, light and middling loads are much quicker, and a long run at 600,000/s is steadier. **Every load costs as much CPU or more**, and 600,000/s is still not sustained within 25 ms.
These are three alternated pairs of `scripts/bench.sh peak --wallets 40000000 --rate R --seconds S`, `7f03ef9` against `65f71a6`, on a 32-core AMD EPYC VM.
Its host was sometimes busy: § marks a run during which it stole a core or more. Times are in milliseconds. No run missed a request or broke a promise.

| case | figure | `7f03ef9` | `65f71a6` |
|---|---|---|---|
| 5,000/s, 1M wallets, 3 s | median | 9.0, 8.8, 8.7 | 2.1, 2.1, 2.1 |
| | per core-second | 3,900, 4,100, 4,400 | 1,250, 1,280, 1,250 |
| 120,000/s, 30 s | median | 7.4, 9.9, 10.6 | 5.9, 5.6, 5.7 |
| | p99 | 15.4, 16.0, 16.1 | 9.3, 8.9, 8.9 |
| | per core-second | 24,900, 40,900, 47,500 | 27,000, 30,400, 30,200 |
| 600,000/s, 45 s | p99 | 59 §, 481, 107 | **27**, **25.4**, **57** § |
| | per core-second | 41,000 §, 46,100, 50,100 | 41,100, 43,000, 37,300 § |
| 750,000/s, 8 s | p99 | 55 §, 25.4, 46 | 23, **30**, **43** § |
| | per core-second | 46,200 §, 48,300, 48,100 | 46,500, 45,100, 42,600 § |
| `hot-debit`, 1M wallets, 300,000/s, 5 s | p99 | 23, 308, 22 | 19, **44**, **297** |
| | per core-second | 105,000, 102,000, 110,000 | 85,000, 81,000, 81,000 |

[The journal](main-job.md) has earlier runs, among them one in which a very busy host made 600,000/s miss 2.3M requests, and where the time goes.

### Ordinary callers
These make [unary calls on a connection each](../docs/benchmarks.md#ordinary-callers). The command is `scripts/bench.sh callers --callers N`, with `--rate` where there is one: `uniform` on 1M wallets.
The figures are as of `1d23af8`. The runs were 2 to 4 s long, on 9 or 18 cores of a busy shared Intel VM, which the generator shared. [The journal](unary-calls.md) says where the time goes.

| callers | cores | Meridian | PostgreSQL, in turn | aim |
|---|---|---|---|---|
| 1 | 9 | median **3.4, 1.08, 1.23** ms | 1.35, 0.82, 0.99 | 0.8 ms |
| 64 | 9 | 29,400, 32,100, 24,600/s | 17,600, 22,300, 18,200 | ahead |
| 64 | 18 | 32,000/s | 29,700 | ahead |
| 1,000 | 18 | **150,000**/s, p99 12 ms | | 200,000/s |
| 1,000 at 200,000/s | 18 | p99 **28**, 20, **153, 64** ms; **21,900 to 23,500** a core-second | | 25 ms; 30,000 |
| 10,000 at 120,000/s | 18 | p99 **113, 93** ms, none missed | | 25 ms |
| 10,000 at 50,000/s | 9 | p99 17 ms | | |

## At `7f03ef9` and before
Everything from here on was measured at `7f03ef9` or earlier.

**Three nodes carry 120,000 transfers and 120,000 strong reads a second for five minutes, at a transfer p99
of 16.4 ms and 38,200 confirmed per core-second. The highest rate of `peak` that held p99 ≤ 25 ms in every run is 600,000/s, at 44,000 to 52,000
per core-second, but only for 8 s:** three runs of 45 s at that rate had a p99 of 116, 363 and 473 ms. The [baseline](baseline.md) holds 500/s. No run here broke a promise.

`0f1e775` is cheaper than `26a4fbc`, but **its latency is higher and its top rate is not**: the older was at or just under 25 ms at 750,000/s in
[one series](#against-earlier-versions), though it missed it at 700,000/s in the next.

The goal of 1,000,000/s is not reached, and a busy host holds less. [Many machines](#many-machines) meet
their targets, but not in every run. [The suite of traces](runs-of-uneven-traffic.md) has 34 uneven workloads, three of which miss 25 ms.

## How it was measured

- A 32-core AMD EPYC VM, one disk for all three nodes, the load generator on the same cores, over loopback.
- Unless a row says otherwise: 3 replicas, 40M wallets, 6 lanes a node, fsync and TLS on, and 2,000 shards.
  **By default those 2,000 shards share 18 Raft groups.** With a group for each, [latency and cost miss their targets](#settings).
- The load is open loop, and every answer is [checked](../docs/benchmarks.md). `peak` declines 5% on purpose, so
  120,000 offered is 114,000 confirmed.
- The code is `0f1e775`. **‡ marks `012e714`**, which shortens a heavy load's pace from 0.6 to 0.4 ms and fixes the clock's handling of a very late answer.
  **† marks what was not measured again** since `161b938`. A figure is from one run of 10 s unless it says otherwise.
- The VM's host has other tenants, and the figures come from three such VMs. In a batch of runs of 1 to 7 minutes, the CPUs waited up to 49 s
  for the host's, and once 121 s, which is marked *busy*. That moves p99 at the highest rates more than the build does.

## Targets

Each command is `scripts/bench.sh CASE --wallets 40000000 --rate R --seconds S`, written here as `CASE R S`. All were met, but reads had under 1 ms
to spare, and after an overload p99 was not yet back under 25 ms when the run ended.

| target | measured | command |
|---|---|---|
| `peak` at 120,000/s for 5 min: p99 ≤ 25 ms, p99.9 ≤ 100 ms, none missed | p99 16.4 ms, p99.9 18.0, none missed. The worst second had a p99 of 21 ms ‡ | `restart 120000 300 --audit-at 150` |
| read p99 ≤ 10 ms in it | 9.2 ms ‡ | the same |
| a full audit in it ≤ 60 s | 0.2 s ‡ | the same |
| ≥ 8,000 per core-second on `peak` | 38,184 ‡ | the same |
| ≥ 12,000 on `uniform` | 68,892 | `uniform 120000 10` |
| `hot-credit` ≥ 100,000/s, p99 ≤ 25 ms | 99,893/s, none missed, p99 15.7 ms; 499,313/s at 24.0 ms | `hot-credit 100000 10`, and `500000` |
| `hot-debit`, the same | 99,890/s, none missed, p99 15.8 ms; 299,627/s at **64.1** ms | `hot-debit 100000 10`, and `300000` |
| ≥ 90% of that with one master unlocked and one lying | 99,918/s, p99 15.4 ms | `liar 100000 10` |
| with 1,000 more clock clients | 99,908/s, p99 15.7 ms | `clock-clients 100000 10` |
| with intervals 18 ms wide | 99,799/s, p99 21.7 ms | `clock-18ms 100000 10` |
| a node killed or paused: no wait over 2 s, none missed, p99 back within 5 s | longest wait 554 and 581 ms, none missed, p99 back in the next second | `kill 120000 24`, `pause 120000 24` |
| its return does not break p99 | the worst second afterwards had 17 and 24 ms | the same |
| 3× overload: ≥ 90% of capacity, recovery unaided | [675,000 to 710,000/s confirmed](#overload) ‡, against 569,000 at the highest rate. New requests are back to tens of ms within 2 s | `overload 600000 15` |
| 1,000-leg transfers amid `peak`: p99 ≤ 250 ms | 17.2 ms, ten a second, none missed | `idle 120000 15 --wide-every 0.1` |
| idle ≤ 5% of a core a node | 2.7% | the same |
| ≤ 8 GiB a node, flat as history grows | 2.5 GiB ‡, and [flat once the filters' budget is full](#memory) † | the 5-minute run |
| restart ≤ 30 s | 8.1 s, all nodes killed after 36M transfers ‡ | the same |
| ≥ 5× PostgreSQL on `uniform`, ≥ 20× with 20% to one wallet | 25× and 152× † | [below](#postgresql) |

The clock's own targets are all met †: see [clock.md](../docs/clock.md#measured).

### Memory

The largest node grew from 2,459 to 2,545 MiB in the five-minute run, about 3 bytes a transfer. That goes on until the filters'
[budget](../docs/storage.md#memory) is full, which at this rate takes about an hour. No run was that long, but with `MERIDIAN_FILTER_MIB=16`
a node stayed between 2,473 and 2,483 MiB after the first tenth †. The three nodes' folders held 21 GiB.

### Overload

1,800,000 transfers and as many reads a second for 5 s, in a run at 600,000/s. Each row is one run, and the first two were on one VM.

| build | confirmed/s in the surge | refused, shed or late | p99 ms of the seconds before it | and of the 1st, 2nd and 5th after it |
|---|---|---|---|---|
| `26a4fbc` | 521,000–732,000 | 7.6M | 22–32 | 2,458, 37, 31 |
| `012e714`, busy | 675,000–710,000 | 5.5M | 27–40 | 1,712, 42, 45 |
| `0f1e775` | 489,000–755,000 | 6.3M | 20–23 | 1,597, 32, 38 |

The backlog of retries was still being served when the load ended. On another VM, `f5ea33f` had confirmed 743,000 to 922,000/s.

## Latency against load

![Transfer latency against the offered rate of peak](figures/load.svg)

| offered/s | p50 ms | p99 ms | read p99 ms | cores | per core-s | |
|---|---|---|---|---|---|---|
| 10,000 | 9.1 | 13.8 | 6.6 | 1.1 | 8,669 | |
| 60,000 | 10.1 | 15.5 | 8.1 | 1.9 | 30,397 | |
| 120,000 | 10.3–10.9 | 15.7–16.2 | 8.6–9.1 | 2.1–2.5 | 45,919–54,917 | three runs of 8 s |
| 200,000 | 10.5 | 17.1 | 9.3 | 6.1 | 31,148 | |
| 400,000 | 12.7 | 19.0 | 15.6 | 7.9 | 47,782 | |
| 600,000 | 12.8–12.9 | 19.6, 20.5, 23.8 | 16.2–19.3 | 9.3–11.1 | 51,320–61,452 | three runs of 8 s, as are the next six rows |
| 600,000 ‡ | 11.2–11.8 | 24.2, 18.7, 21.7 | 14.8–21.2 | 10.9–13.0 | 43,952–52,210 | the second busy |
| 700,000 | 13.6–14.9 | 22.3, **25.5, 81.7** | 18.8–88.2 | 12.2–14.0 | 47,418–54,369 | |
| 700,000 ‡ | 14.6–17.0 | **33.4, 35.3, 34.8** | 32.4–36.1 | 14.7–15.4 | 43,233–45,047 | the second busy |
| 750,000 | 13.4–16.5 | **43.5**, 22.3, **25.5** | 18.6–45.5 | 11.9–13.9 | 51,203–59,582 | |
| 750,000 | 13.1–13.5 | **25.7**, 24.7, **27.4** | 20.6–25.0 | 14.6–15.8 | 45,111–48,694 | `MERIDIAN_PACE_US=400`, on another VM |
| 900,000 | 15.5–15.8 | **124, 51.9, 126** | 61.3–164 | 14.6–15.2 | 55,773–57,857 | |
| 1,000,000 | 52.3 | **4,448** | 4,465 | 19.4 | 43,567 | 8 s; only 844,760/s confirmed in time |

None missed a request. The shorter pace costs CPU, and these runs do not show that it raises the top rate.
`uniform` at 900,000/s was not measured again: `f5ea33f` held it at p99 21.5 ms and 72,506 per core-second.

**What limits the rate** is in [the journal](a-million.md), with the slow seconds near the top that are not explained yet.
**200,000/s costs more for each transfer than 120,000/s**, probably because between them a node's lanes [leave one thread for several](waves.md).

## Settings

| setting | offered/s | p99 ms | cores | per core-s | |
|---|---|---|---|---|---|
| `--shards 18`, a shard a group † | 700,000 | **58.9** | 18.1 | 36,789 | busy; no better than 2,000 shards |
| `-- --groups 2000`, a group a shard | 120,000 | **61.5** | 16.3 | **7,013** | read p99 **44.2** ms. On another VM, `f5ea33f` had 13.9 and 14.3 ms, and 8,192 |

[The journal](waves.md) has other numbers of lanes and groups, and longer waves, which trade latency for CPU.

## Through a failure

![A node killed at 10 s and started again at 18 s](figures/failover.svg)

| fault at 120,000/s | longest wait ms | p99 of the fault's second, ms | worst second from the return on, ms |
|---|---|---|---|
| killed, back after 8 s | 554 | 479 | 17 |
| paused for 3 s | 581 | 522 | 24 |
| SIGTERM, back after 8 s (`stop`) | 29 | 16 | 19 |

Earlier builds had one pause in eight with a second of 27 ms: see [handover](handover.md).

## Against earlier versions

Each pair took turns, three times each. **Against `26a4fbc`:**

| `scripts/bench.sh` | figure | `26a4fbc` | `0f1e775` |
|---|---|---|---|
| `peak --wallets 40000000 --rate 120000 --seconds 8` | per core-second | 23,167, 44,016, 36,007 | 45,919, 54,917, 49,237 |
| | p99 ms | 9.5, 9.0, 9.0 | 16.2, 15.7, 15.9 |
| | read p99 ms | 8.3, 8.0, 7.9 | 9.1, 8.6, 8.9 |
| the same at 700,000/s, on another VM | per core-second | 41,591, 43,415, 41,349 | 54,369, 50,656, 47,418 |
| | p99 ms | **29.6**, 23.7, **29.1** | 22.3, **25.5, 81.7** |
| the same at 750,000/s | per core-second | 43,430, 44,830, 43,942 | 51,203, 59,582, 59,207 |
| | p99 ms | 25.0, 22.4, 24.8 | **43.5**, 22.3, **25.5** |
| the same at 900,000/s | per core-second | 48,878, 47,811, 47,072 | 57,857, 56,149, 55,773 |
| | p99 ms | **73.5, 46.8, 53.7** | **124, 51.9, 126** |
| `uniform --rate 60000 --seconds 5` | per core-second | 46,759, 49,215, 53,557 | 65,632, 56,412, 54,584 |
| | p99 ms | 13.7, 13.6, 13.3 | 14.1, 14.6, 14.6 |
| `peak --rate 3000 --seconds 5` | cores | 2.00, 1.90, 1.94 | 1.09, 1.09, 1.13 |
| | p50 ms | 4.2, 4.1, 4.0 | 8.3, 8.2, 8.3 |
| | p99 ms | 12.0, 11.9, 11.9 | 13.2, 13.2, 13.3 |

At 700,000/s and above, `012e714` gives back much of that saving: see [its rows](#latency-against-load).

**What got worse.** [Spare latency now buys CPU at every load](a-million.md), so p99 at 120,000/s rose from 9 to 16 ms, and the median of a
light load doubled. The tails near the top are worse. In single runs, against `f5ea33f` on another VM, `hot-debit` at 300,000/s went from 21 to 64 ms,
`hot-credit` at 500,000/s from 20 to 24, and `--groups 2000` from 14 to 62. Those three may be the host's doing, and were not repeated.

**The baseline**, `57432fd`: `scripts/bench.sh CASE --rate R --seconds 5 --warmup 1 --deadline 5` with `MERIDIAN` naming the build, and 1M wallets.

| case | figure | baseline | `161b938` † |
|---|---|---|---|
| `peak`, 500/s | p99 ms | 15.9, 13.2, 13.9 | 2.1, 2.4, 2.2 |
| | cores | 2.74, 2.67, 2.49 | 1.14, 1.30, 1.25 |
| `uniform`, 60,000/s | p99 ms | 44.7, 13.4, 10.9 | 8.9, 9.1, 8.5 |
| | per core-second | 5,725, 5,814, 6,176 | 31,406, 32,702, 36,534 |
| `hot-credit`, 1,000/s | confirmed/s | 154, 134, 160 | 1,000, 1,000, 1,000 |
| | missed, of 5,000 | 3,437, 3,593, 3,438 | 0, 0, 0 |

A light load is still dear: 3,000 transfers and as many reads a second take over a core.

## PostgreSQL

`scripts/postgres.sh CASE --seconds 4 --clients "16 64 256"`: Debian's, a primary and two standbys with quorum commit. Then
`scripts/bench.sh CASE --rate 600000 --seconds 5` on the same VM. Both had 1M wallets. PostgreSQL's loop is closed, which favours it, but
its client sends one transfer a round trip, where ours batches. [Ordinary callers](#ordinary-callers) are the fairer comparison.

| case | PostgreSQL at its best | p99 | Meridian † | p99 | ratio |
|---|---|---|---|---|---|
| `uniform` | 24,003/s | 36.4 ms | 598,965/s | 20.1 ms | 25 |
| `merchant` | 3,943/s | 40.2 ms | 598,834/s | 21.9 ms | 152 |

## Many machines

[scale.md](../docs/scale.md) has the figures, plots and commands.

| | measured |
|---|---|
| 6, 12, 24 and 48 VMs of 2 cores, best run at p99 ≤ 200 ms | 264,637, 471,437, 703,509 and 1,353,210 confirmed/s. A node of 48 carries 72% of what one of 12 does, where 70% is wanted. |
| three regions 60 ms apart, each with undelayed simulated time, p99 within one region and between two | 78 and 129 ms at 120,000/s on 9 nodes. The limits are 84 and 143, and **3 runs of 6 missed** on hosts with other tenants. |
| 600 nodes on 65 VMs at 120,000/s, with a kill and a lying master | none missed, p99 310 ms |
| the merchant's region cut off at 120,000/s, with time as above | none missed by 120 nodes; none and one by 600; **2.8M and 2.9M** by 600 when a client was short of CPU |
| doubling under load | none missed; p99 from about 40 ms to at most 66 |

![Confirmed transfers and their p99 against the offered rate, at each size](../docs/scale/sizes.svg)

## The plots

    scripts/plot.py load journal/figures/load.jsonl >journal/figures/load.svg
    scripts/plot.py timeline journal/figures/failover.jsonl >journal/figures/failover.svg

Those two files keep only the fields that are drawn, rounded. Where a rate was run several times, the plot has the worst run.
`scripts/suite.sh` runs the cases and prints whole reports.
