# Where the excess waits, and when it is refused

## The problem
The [first rule for admission](admission.md) had four faults. We reproduced each from a seed, with `meridian sim --load peak --lanes 2 --cores 1`, which can confirm about 215,000
transfers a second. About 5% of `--rate` is not counted as confirmed even when all is well.

- **Refusing was dear.** Every item went to a node to be refused. At `--rate 430000` only 153,000 a second were confirmed.
- **A hiccup lost requests.** The client gave up after a second of refusals. When the nodes were four times slower for 2 s (`--rate 160000 --hiccup 1,2,4`), 222,070 were missed, though all could have been in time.
- **A hiccup could become a lasting overload.** An overloaded lane had only 1,024 requests under way beyond its windows, and a window shrinks to nothing if a healthy commit takes over 40 ms. With a slow disk
  (`--rate 100000 --sync-us 25000 --hiccup 1,2,4`) the cluster carried its load before the hiccup, and refused a seventh of it ever after. This may be what a real run at 600,000/s met when it missed 1.77M, but we did not repeat that run.
- **Each lull bought a new second of queueing**, since half a second of calm ended an overload and the next began from nothing.

## The designs
*The client has since [gone back to a second](second-pruning.md#the-changed-tests) unless the cluster has slowed down.*

[flow-control.md](../docs/flow-control.md#admission) states the one that we kept. All of these give the client a window of first tries for each group, and a quarter of the deadline in place of a second.
In all, the lane's runs of late requests, with their gap and their calm, are one number, its strain.

| in the node | p99 in ms at `--rate 230000` | at `--rate 430000` | |
|---|---|---|---|
| the first rule | 85, of 203,000/s | 82, of 153,000/s | |
| E. Newest first in overload, and 40 ms in the queue; 4,096 outside the windows (`f966246`) | 110, of 209,000/s | 117, of 212,000/s | |
| F. No queue in overload; 4,096 outside the windows | 88, of 208,000/s | 86, of 211,000/s | A dealer's backlog in `contention.rs` has a p99 of 57 ms, and the test fails |
| G. The same, with 8,192 until the lane is overloaded (`deaa645`) | seconds | | See below |
| **H. The same, with 8,192 until a queue has stood for 200 ms** | 94, of 209,000/s | 84 to 137, of 210,000/s | |

These are the seconds after the first two. F was the simplest. It needs no order but one, and does not ask how long a request has been in the node. G went in and out of overload: whenever the strain ebbed there was
room for twice as many, so the queue vanished for a second, and the client took the trouble to be over. It confirmed everything, after up to 5 s.

With H neither hiccup misses anything, and the slow disk's p99 is 64 ms again three seconds after its end.

Some designs were only thought through. *A window in the client that follows latency* would let one dead leader block a whole connection. *Refusing at the node's socket, before decoding,* saves under half of a refusal's cost.
*Never giving up before the deadline* needs no detector, but tells a caller after 10 s what was certain after 3.

## Measured
`9bf85c6` against release builds of H, with `scripts/bench.sh peak --wallets 2000000` on 9 cores of a shared VM, which the generator shared. Each row is one pair of runs, of 5 to 10 s. The VM's other cores were
overloaded and its disk stalled now and then, so capacity moved between 200,000 and 360,000 a second, even within a run. The first two rows are from before the two mends under *Wrong guesses*, and a quieter time.

| `--rate` | confirmed/s | p99 of those over the run, ms | in its median second |
|---|---|---|---|
| 350,000 | 228,000 → 288,000 | 100 → 122 | 99 → 85 |
| 600,000 | 256,000 → 299,000 | 106 → 230 | 104 → 71 |
| 370,000 | 232,000 → 236,000 | 330 → 2,697 | 126 → 227 |
| 650,000 | 237,000 → 255,000 | 108 → 232 | 104 → 62 |

One more run at 370,000, for 12 s, confirmed 298,000 at a p99 of 88 ms. So **a p99 of 100 ms just past capacity holds in the simulator, and on real processes only while the host is steady.** In the third row
the capacity rose to meet the load, the overload ended, and the next one had its grace.

On 8 cores, in four runs of `overload --rate 120000 --seconds 12`, the surge's seconds confirmed 195,000 to 359,000. The p99 was 24 to 34 ms in the first second after it, and 9, 9, 14 and 78 in the second.
Ten reads for each of 120,000 transfers a second missed nothing there, at a p99 of 18 ms. With 40 busy loops on the same cores for 2 s, at 180,000/s, neither build missed anything.

## The traces
All 34 were run once for 3 s on those 9 cores, `7f03ef9` against `9bf85c6`. None missed anything, and confirmed/s agreed within 2%. Seven had a p99 over 10% higher. The histories of one showed a single stall of about 30 ms,
which either build meets in some runs, and which is just over 1% of a run. Those seven and the three that we had suspected were run three more times against H, alternated. The median p99 in ms:

| `calm` | `near-zero` | `ping-pong` | `moving-spot` | `repeats` | `audits` | `payroll` | `renewals` | `bank` | `batch-job` |
|---|---|---|---|---|---|---|---|---|---|
| 14 → 12 | 18 → 13 | 20 → 10 | 14 → 6 | 20 → 13 | 14 → 7 | 50 → 38 | 35 → 35 | 21 → 16 | **1,934 → 2,497** |

**`batch-job` is worse**, by 8%, 29% and 53% in three sets of three runs, on successive builds and an ever busier host. It misses nothing. That came before this design: in a last set of three runs each, the median p99 was 1,744 ms at `7f03ef9`, 2,800 at `9bf85c6` and 2,578 with H.
It is slower from its first second, before any lane is overloaded, so we suspect the cost of a
request and of refusing it as `full`, but did not show that. In the simulator its p99 is 12% higher than under the first rule. The servers also take two to three times the CPU on the light traces, which is [batching](batching.md)'s price for their lower latency.

## What it costs, and what is still poor
- **A load within a few percent of capacity is late, and not refused.** Its backlog comes and goes, as a hiccup's does. New items go first, so the few that wait may wait for seconds. We chose that over a needless refusal.
- **The first second of an overload has a p99 of 2 to 3 s**, where it had 1 s. Part of what was kept back is confirmed before the client gives up.
- **After a short surge on a busy cluster, new requests stay slow.** A surge of a second is not refused, and its backlog must be in time. At `--rate 160000 --surge 1,1,3` that takes nearly all the spare room, and the p99 of new
  transfers was 38 to 71 ms for five seconds, against 33 before and 25 in calm. A surge of 4 s is refused, and there it was 59 ms in the first second after and 25 in the next.
- **A caller that fills the client's whole backlog within the quarter of a deadline** looks like a job that keeps it full. The rest is not taken, and what was taken waits for seconds.
- **The lock is narrower, and not gone.** A lane that needs over 4,096 requests under way for its usual load, because its commits take over 40 ms, stays overloaded once it has been.
- **The whole is no smaller.** The node's rule went from 230 lines to 198, and lost a second order for its queue, a notion of lateness and three times. But the client's went from 301 to 406, with the window and the pace that deadlines need.
  Courtesy and the share by a leader's delay remain, and were not taken out again.

## Wrong guesses
- We took courtesy's least share, a tenth, to be replaced by the pace that deadlines need. But after the loss of a node first tries stay slower than usual, and a small backlog then waited for most of its deadline.
- The client's window first closed on any refusal for room. A node is also `full` during a failover, and the window then kept back items for its healthy groups. After a kill at 170,000/s the worst second had a p99 of
  1.4 to 3.9 s in four runs, against 1.5 to 1.7 s in three of the older build. Now only `lasting` closes it. The runs after that mend could not confirm it: the host had become too slow for two nodes to carry that load, on either build.
