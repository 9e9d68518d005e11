# One rule for admission

## The problem
Nine mechanisms dealt with overload, and several made up for each other. One [window](overload.md) served a whole lane, so it could not tell
a dead leader from a busy one. That took a count of stalled requests, then a measure of how fast those moved, then a
[standing queue](bursts.md) and a least size for the cluster. Two more ran only from six nodes up. Seven conditions gave the same refusal.

And the result was poor. The client retried every refusal until its deadline, so nothing was ever really refused: just past capacity a
transfer's p99 was seconds, and a surge's backlog outlived the surge. A node also did not know whether anyone still waited for a request.

This is how we came to the first rule. [A second design](excess.md) has since changed what an overloaded lane and the client do.

## The designs
All share a window for each leader, by Little's law, and differ in what becomes of the queue behind it. They are behind switches in `3a91bf9` and `db20554`.

- **A. One queue deadline**, of a second, and nothing else.
- **B. By queueing delay, oldest first.** When requests have waited over 40 ms for a whole second, any that waits so long is refused.
- **C. The same, newest first** while that lasts. We kept this, at first.
- **D. A short deadline always**: 40 ms, with no second of grace.
- *Credits from each leader* were not built. A transfer needs several leaders and their followers, so no one of them knows what the cluster can take.

In the simulator (`meridian sim --load peak --lanes 2 --cores 1`, seed 0, with the prices of that day), where 222,000 transfers a second is the most. The
first columns are at `--rate 255000`, once the first three seconds have passed. The others are p99 in ms around `--rate 160000 --surge 1,4,3`.

| | confirmed/s | p99 of those | the surge's last second | first second after | second |
|---|---|---|---|---|---|
| A | 215,000 | 1,079 | 1,081 | 967 | 375 |
| B | 221,000 | 100 | 112 | 62 | 14 |
| **C** | 221,000 | 68 | 77 | 34 | 13 |
| D | 221,000 | 67 | | | |
| C, with a target of 25 ms | 220,000 | 46 | | | |
| C, with 60 ms, and 20 in the queue | 221,000 | 95 | | | |

A fails because a deadline that is long enough for a burst is where a standing queue comes to rest. D is as good as C here, but by its
nature refuses every burst that takes over 40 ms, and a caller without our client would see that.

The simulator favours a target of 25 ms, but real processes do not, because their batches are cheaper the fuller they are. At `--rate 950000` on 32 cores,
one run each confirmed 793,000 a second with 25 ms, 879,000 and 847,000 with 40, and 854,000 with 60. So it stays at 40.

## What the client does with a refusal
A burst and the start of a surge look the same, to a node and to the client. They differ only later: a burst's backlog stops growing. So
the client retries until refusals have gone on for a second, and gives up only if its backlog then reaches a new height. A refusal for a slow leader
is never final, because after a failover or the loss of a region it passes by itself.

We hoped that this would also replace the client's [courtesy](backlog.md) to first tries. It does for a long surge, but one of a second counts as a burst, and leaves a
backlog. Simulated p99 in ms of new transfers, after `--rate 160000 --surge 1,1,3`:

| retries out at once | second second after | third | fourth |
|---|---|---|---|
| no limit | 3,244 | 852 | 971 |
| 2,048 | 1,884 | 729 | 473 |
| 1,024 | 473 | 338 | 301 |
| 512 | 50 | 47 | 48 |
| **as many as leave first tries quick** | 21 | 19 | 19 |

So courtesy stays. It is the one place that still has a fixed idea of quick, 12 ms. In the first second after, all had over 4 s.

## What else was taken out in turn

| | without it | |
|---|---|---|
| stalled requests, their pace, the standing queue, the cluster's least window | the window for each leader and rule C do their work | gone |
| a target of 100 ms from six nodes up | not measured alone | gone |
| refusing for 150 ms after a pause | a batch now shows how long it lay in sockets. After a pause of 3 s, 5,367 a second were refused over the run, against 5,368 | gone |
| refusing a share by a leader's delay | three of the five scenes of `overload.rs` fail. With three starved payers, 0% of the merchant's reads are served, against 90% or more | kept, at any size |
| the same, but with no more than 16 requests outside the windows | only that last scene fails, at 19%. But a burst could then not start | |
| fewer appends for a slow follower | the same three fail: 0%, 0% and 46% served | kept, at any size |
| 4,096 requests outside the windows, in place of 8,192 | a dealer's backlog in `contention.rs` has a p99 of 57 ms, against 25 | 8,192 |
| timeouts that stretch, the store's push-back, the retry budget | not tried. They do not decide admission | kept |

The two that were only for six nodes and up cost three nodes nothing that we could see. At 200,000/s the longest wait was 625 ms against 587 through a pause,
and 694 against 704 through a kill, and nothing was missed.

## Measured
`7f03ef9` → `db20554`, release builds, on a quiet machine with 32 cores, 3 nodes and 40M wallets. Each figure is one run of 8 or 12 s. A run of design B at 950,000 never reached overload, and had a p99 of 49 ms. About 5% of `--rate` is not
counted as confirmed even when all is well. This was before the batching rule changed, and the newer build also has many other changes, which cost about 8% of CPU.

| | confirmed/s | p99 of those, ms | missed |
|---|---|---|---|
| `peak --rate 850000` | 807,000 → 806,000 | 30 → 57 | 0 → 0 |
| `peak --rate 950000`, which is about capacity | 838,000 → 879,000 and 847,000 | 1,745 → 205 and 362 | 0 → 303,821 and 0 |
| `peak --rate 1100000` | → 896,000 | → 88 | → 2.2M |

| p99 in ms, in each second after a surge of 4 s | first | second | third | confirmed/s in the surge | missed |
|---|---|---|---|---|---|
| `overload --rate 600000`, before | 2,818 | 29 | 29 | 646,000 to 841,000 | 0.9M |
| after | 62 | 25 | 24 | 522,000 to 811,000 | 8.1M |
| `overload --rate 500000`, after | 36 | 22 | 23 | 797,000 to 914,000 | 4.6M |
| 8 cores, `--rate 120000`, 4M wallets, a surge of 3 s, before | 67 | 21 | 20 | 256,000 to 272,000 | 0 |
| after | 40 | 16 | 16 | 254,000 to 273,000 | 457,808 |

In the surge itself the p99 of the confirmed was 3.3 to 4.2 s on 8 cores, and is now 606, 176 and 87 ms in its three seconds. Ten reads for each of 60,000 transfers a second did
not trouble 8 cores: 15 ms on both sides.

The traces that can fill a window, as p99 in ms in two runs each. None missed anything.

| `batch-job` | `payroll` | `renewals` | `bursts` | `ticks` | `flash-sale` |
|---|---|---|---|---|---|
| 722, 1,098 → 836, 1,114 | 28, 31 → 35, 28 | 20, 23 → 24, 25 | 24, 22 → 24, 21 | 18, 17 → 17, 18 | 20, 20 → 21, 21 |

`renewals` is about 14% worse, though nothing in it was queued or refused. We did not find out whether that is this change or another.

## What it costs, and what is still poor
- **What used to be late is now missed.** That is the trade. On 8 cores the old build confirmed all of a 3 s surge, some of it after 5 s.
- **The first two seconds of overload are slow**, up to a second, since until then it may be a burst. Right at capacity the load goes in and out of overload and
  pays that each time, so there p99 is 200 to 360 ms and not under 100.
- **Refusing takes CPU.** Where the generator shared 12 cores with the nodes, 1.3 times capacity was served at about 85% of it.
- **`batch-job` is larger than the nodes' queues.** They refuse some of it as `full`, and it is the client that queues that part.
- **A lane in overload whose healthy commits take over 40 ms**, as on a slow disk, has only 1,024 requests under way until the overload ends.

## A share that swung
The first scene of `overload.rs` allows 2% of its requests to be neither served in 3 s nor refused, and it began to fail with unrelated changes. The merchant's delay
rose and fell with a period of about 9 s, and at each peak its reads were late. Now a leader that is over 400 ms behind gets nothing beyond its window. Of 48,000
requests, in each of four seeds:

| | late |
|---|---|
| a share alone | 719, 732, 919, 1,009 |
| **and only its window, beyond 400 ms** | 0, 0, 0, 0 |
| the same beyond 100 ms | 121, 109, 23, 20 |

The share that was served stayed at 80 to 82%.

## A window for wide transfers, which lost
Every request counts as one. So a payer that kept 4,000 transfers of 1,000 legs at each node never filled a window, and the lane's inbox, which does count
weight, refused everyone. Other payers at 2,000/s missed 16,587 requests in its 10 s. With a window of their own for wide transfers, by weight (`a13debd`), the others
missed none, at a p99 of 192 ms. But that window also kept out most of a burst of payrolls that only waited for their wallet, and a scene of `wide_transfers.rs` failed.
A [limit on each token's wide transfers](../docs/api.md#limits) deals with the flood instead.

## Wrong guesses
- A run of late requests first ended after a gap of one target time. With a target of 15 ms, a busy thread's turns were further apart than that, the lane never counted as
  overloaded, and p99 stayed at 1.1 s. The gap is now 100 ms.
- We first meant a try's deadline to be the client's patience for it, about a second. But during a long failover it is the first try, waiting at its node, that gets the answer at no cost to the retry budget.
