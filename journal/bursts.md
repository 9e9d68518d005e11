# Bursts, standing queues, one busy payer and many audits

All figures are from a 32-core VM that was busy with builds, and are single runs unless several are given.

## A window that opens for a burst
The [window](overload.md) was what a lane had lately finished, so an idle lane let in 1,024 requests and a burst took
many rounds. But a lane that was offered little has learned nothing. The window now closes only while requests queue,
and otherwise stands at 8,192. `bursts` went from a p99 of 27 to 20 ms. `payroll` did not move, 46 to 45 ms: we had
blamed the window, and it is one lane's CPU.

Spreading the lanes over threads at the moment that a burst arrives (`395ce23`) gave nothing clear: `bursts` 27 and
18 ms against 18 and 19 without, `payroll` 52 and 59 against 60 and 77, mostly for more CPU. It was left out.

## Meeting a burst at the door
Later we drew each thread's CPU through one burst of `payroll`, in steps of 2 ms. The sockets' thread was full for 40 to 50 ms before the lanes
spread, and by then the burst was over. So we tried again on a quiet machine, with five changes behind switches (`2890033`).
Each row adds to the one above. A cell is p99 in ms, as the median of three runs.

| | `payroll` | `renewals` | `bursts` |
|---|---|---|---|
| as it was | 60 | 42 | 26 |
| the lanes spread when requests far exceed the usual | 60 | 37 | 24 |
| **and those requests skip the wave** | 49 | 31 | 22 |
| a rested window of 3,072 in place of 8,192 | 46 | 31 | 24 |
| other lanes are the burst's front | 51 | 39 | 24 |
| tables do not shrink between bursts | 46 | 29 | 22 |

We kept the first two. They raised `renewals` from 2.1 to 3.9 cores, since the hands stayed for most of each second, so now the old plan
comes back as soon as one weighing would fit it. What is left of `payroll` is its one lane: 3 µs a transfer, with all its tables cold.

## A standing queue
Under three times its capacity a lane kept 32,768 requests waiting, tries timed out and were sent twice, and a new
request that was refused once then waited behind the client's whole backlog. Three changes:

- A queue that has not been empty for twelve periods is cut to half a window. A burst or a failover is over by then.
- The client takes retries from either end of its backlog. We rejected newest first, and holding retries back while
  new work is refused, on paper: both turn a long, mild overload into misses.
- The client's table grows by pages, and its alarms are in buckets. Page faults had been a third of its time, and
  their heap a seventh.

`peak` at 120,000/s, with 1,440,000/s for 4 s:

| | before | after (`7957c1a`) |
|---|---|---|
| missed | 365,132 | 49,021 |
| left unknown, and resent at the end | 47,419 | 1,560 |
| the quickest tenth, in the surge's last three seconds | 253 to 299 ms | 36 to 53 ms |
| p99 of new transfers in the seven seconds after it | 8.4 s, falling to 2.6 s | 0.3 to 0.5 s |
| the generator's worst lag | 317 ms | 14 ms |

p99 is back under 25 ms only when the backlog has drained, 8 to 9 s after the surge in both.

## A stand-in for a full lane
All of one payer's transfers entered by the lane that must also decide them. Now, when a lane is over 70% busy, the
idlest lane of its node is the front for its requests (`crew/relief.rs`). The node does this and not the client,
since only the node knows its loads, and the hop stays inside one process.

Saturated, `hot-debit` confirmed 264, 334, 255, 279 and 393 thousand a second with it, and in the run after each
262, 216, 225, 187 and 240 without. Offered 350,000/s, it fell behind in three runs of three with it, and in one of
three without. Four later pairs at 330,000/s, under a load average of 33 to 57, could not tell the two apart.
The noise is as large as the effect, so this deserves a second look on a quiet machine.
A window of 16 ms in place of 40, to keep the lane's tables in its cache, made no steady difference.

## Audits
Each audit scanned every wallet, and a node refused the 33rd at once. Strong audits of the totals now gather for a
shared scan (`service/totals.rs`), in pages four times as large. With 200 a second over a million wallets, the median
fell from 82 to 49 ms. We did not keep a running total instead: an audit that reads no balance could not fail.

## Audits again
200 audits a second still took four cores, and one audit of 40M wallets could tip a load of 360,000/s into [collapse](collapse.md).
Every node ran two scans without a pause, and a scan looked up each wallet's terms and currency. Now the book adds up a run of wallets in one loop,
a page has 16,384 of them, a node rests after a scan for twice as long as it took, and a client sends all its audits to one node. Every balance is still read.

| at six times the usual rate | server cores | median audit, ms |
|---|---|---|
| `audits` (`calm` took 2.6) | 6.9 → 2.6 | 24 → 32 |
| `tellers` | 3.0 → 1.3 | 10 → 17 |
| `nation`, in runs that did not collapse | 7.7 → 7.0 | 1,046 → 321 |

## One payer again
`payroll` had a p99 of 27 to 32 ms in five runs. Turns of 512 requests gave 32 twice, other lanes as the front 27 and 31, and tables
that stay large between bursts 23 to 29 in five (`dcc3792`). The last may be a gain, but is within the noise, and large tables slow the load between bursts.
The lane's profile is flat, at under 3 µs a transfer. None was kept.
