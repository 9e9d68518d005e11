# The rate that holds for two minutes

## The problem
`peak` ran at 1,200,000/s for 4 s. But [750,000/s for 120 s](rows-in-the-log.md#longer-runs-undo-much-of-this) missed 4 to 8% of its requests, in spells about 35 s apart.
We suspected that all books merged at once, or that paced merges fell behind and then stalled the writers. Both guesses were wrong.

Unless a row says otherwise, the runs had three nodes and the generator on a VM of 32 cores that ran nothing else. Its host had other tenants.

## What the spells were
Each second we read the disk's counters, the stolen time and every thread's CPU. This is `e9f755ac` at 750,000/s with 40M wallets:

| seconds | p99, ms | the disk's mean flush, ms | MiB/s written | cores merging |
|---|---|---|---|---|
| 24 to 40 | 25 to 45 | 0.2 to 0.6 | 700 to 900 | 1 to 2 |
| 43 to 53 | over 175 | **2 to 7** | **350 to 550** | 0.5 |
| 58 to 72 | 20 to 30 | 0.2 to 0.4 | 600 to 800 | 1 to 2.5 |

So the seconds with most merging were good ones. In a spell the disk itself slowed down, and the CPUs idled more. At 900,000/s the spell began at second 25.

It needs no Meridian. Four processes wrote pieces of 256 KiB at a fixed rate, beside three that each synced 32 KiB every 2 ms, for 45 to 50 s:

| bulk writes | result |
|---|---|
| 900 MiB/s to new blocks | After 14 s, 450 MiB/s for 21 s, with a median sync of 3 to 5 ms in place of 0.5. Then full speed again. |
| 900 MiB/s over the same 1 GiB | No spell |
| 900 MiB/s to new files, each deleted after 4 GiB more | No spell. Each second's longest sync was about 10 ms, and otherwise under 5. |
| 450 MiB/s to new blocks | No spell |

What counts is distinct blocks that stay in use. We infer that the host caches writes, and slows the VM while it writes about 14 GB of them out. We could not see the host.
The three logs were rings of 2.7 GB each, so they were half of our distinct blocks.

## A log that is short unless it is needed
A node kept 2 GiB of entries so that an absent replica could catch up without a copy. While nobody is absent, nobody reads them.

| option | verdict |
|---|---|
| Keep less, always | It suits this disk, but a reboot of a minute would then cost a copy of every book. Not built. |
| Merges that stand aside while syncs are slow | At 750,000/s the log and the checkpoints alone take about what the slow disk passes. It would also be one more adaptive mechanism. Not built. |
| Merge 16 runs and not 8 | On paper it saves a tenth of the merges' bytes in 120 s, and each new transfer asks twice as many filters. Not built. |
| **Keep 256 MiB while all replicas are in step, and 2 GiB otherwise** | Chosen |

A leader knows who is behind. A follower, which may lead next, keeps the long log unless every other member has said for 2 s that it is fit.

- **Gain.** At 850,000/s the disk passed 700 to 900 MiB/s whenever merges ran, up to the end of 120 s, and no second's mean flush was over 1.3 ms. That run also had four lanes and the next two changes below, which do not touch the disk.
  The zeros of new log files end after about 7M transfers and not 27M.
- **A disk with a plain cap on throughput gains only those zeros.** A transfer still writes about 800 bytes on three replicas.
- **Cost.** A disk that is put back by over 3M transfers now needs a copy, where it took 20M. A node that was killed for 11 s at 400,000/s, which is longer than the short log, caught up with none.

## The other changes
One build with switches (`peak` at 900,000/s for 6 s, 20M wallets), in two rounds. In the first round the host stole up to 4 cores in the runs marked †.

| | median, ms | p99, ms | thousands per core-second | kept |
|---|---|---|---|---|
| Before | 17.3†, 13.6 | 35.9†, 25.3 | 45.3, 48.4 | |
| Prefetches made together | 14.1, 13.8 | 25.2, 24.6 | 47.8, 48.4 | yes |
| That, and stamps at most 1.5 lingers ahead | 14.0, 12.8 | 25.5, 20.6 | 47.6, 49.6 | yes |
| Both, and a period of 3 ms in place of 6 | 25.0†, 10.0 | 66.7†, 25.2 | 45.7, 43.6 | no |
| Both, and lanes that wake twice as often | 20.1†, 13.8 | 44.2†, 25.8 | 46.6, 44.4 | no |
| Both, and a log that waits for no company | 14.5, 13.1 | 26.6, 31.1 | 48.4, 47.4 | no |
| Both, and 4 lanes with 12 groups in place of 6 with 18 | 13.4, 12.6 | 23.8, 19.5 | 58.0, 60.7 | yes |

**Prefetches.** A tenth of the lanes' samples sat on the instructions that prefetch wallets, at about 100 ns each. In a short loop of 32 they take 13 ns. We suppose that a prefetch
holds its place in the processor until its page walk ends, so that only near neighbours overlap. A batch's addresses are now gathered, and then fetched in one loop.
In six pairs of `lane_cost` on a shared core that saved 2.2 to 3.8%, where we had expected 10%. The waits moved to the tables of chunk pointers. On the cluster it is within the noise.

- Gathering the prefetches of calls and rings too gave back about 1%.
- A third step that fetches each wallet's terms gained nothing.

**Stamps.** The cap of `146e3587` is back, but only where batches start twice a period. So the story that needs stamps 20 ms ahead is unchanged. It won one of its two pairs here, and both [earlier ones](rows-in-the-log.md#how-far-ahead-to-stamp).

**Four lanes** buy CPU and cost headroom. At 850,000/s with 40M wallets the busiest lane was 90 to 100% busy, and 0.6% of requests were missed over 120 s, though the disk kept up. 1,150,000/s was not carried for 5 s.

**Merges now take half of their period,** and not a quarter. At 700,000/s they took between 0 and 3 cores from one second to the next. Seconds without them had a p99 of 15 ms, and those with most 20 to 25.
That run had a p99 of 23.7 ms over 90 s. We did not measure this change alone.

## The result
`peak` at 650,000/s for 120 s with 40M wallets, in the order of the runs. No answer was wrong. **The host was very busy, and no run held.** There was no time for another set.

| build | requests missed, of 156M | p99, ms | cores stolen | spells in which the mean flush took 3 ms or more |
|---|---|---|---|---|
| `b8292828` | 27.3M | | 6.3 | 6 s |
| `52a7e510` | 0.7M | 74 | 1.7 | none |
| `b8292828` | 11.6M | | 2.4 | 24 and 16 s |
| `52a7e510` | 0.2M | 72 | 4.0 | none |
| `b8292828` | 2.5M | | 1.0 | 5 and 9 s, with nothing stolen |
| `52a7e510` | 16.4M | | 5.8 | scattered seconds from 75 to 101, with 5 to 9 cores stolen |

In the new build's first run nothing much was stolen for 77 s, and nearly all of those had a p99 of 15 to 20 ms. Its misses came once 5 cores or more were stolen. The third run was the same for its 15 quiet seconds.
We cannot tell whether that run's slow flushes came from the theft or from a spell.

`accountants` was slower than on `b8292828` in six pairs of six, and its audits took 184 to 234 ms against 119 to 131. With six lanes its p99 was 10.6 to 11.4 ms, against 10.9 to 14.3 with four. We did not trace the rest.

## What two minutes do not show
They end before the second level of merges, which writes every run once more, to new blocks. By the microbenchmark the spells would then return from about 700,000/s. Each later level lowers that again.

## An aged ledger
`scripts/aged.sh` with 60M transfers, 40M wallets and `FILTER_MIB=16`, for 5 + 30 s each, one after another on the same ledger:

| offered | result | the disk's reads a second |
|---|---|---|
| 350,000/s | 4.4M requests missed. Seconds 7 to 16 had a p99 of 15 to 20 ms, and those from 22 on over 175. | 40,000 rising to 70,000 |
| 200,000/s | 3.2M missed. The host stole 4.6 cores. | up to 90,000 |
| 114,000/s | None missed, and a p99 of 33 ms. The host stole 1.3 cores. | about 20,000 |

After each start every new id needs several reads until its book has a union, which took 4 to 7 s in the first and third runs. In the second the reads never fell back.
Once the searches queue, the lanes take 8 to 11 cores. The likely cause is that each turn polls every waiting search, but we did not profile it. A queue of finished searches would end that.
It would not end the reads, which [a better filter](aged-ledger.md#at-600000-a-second-on-paper) could at best about halve.

## One hot payer
Short runs flatter it. Its book gathers runs quickly, and every transfer asks each run's filter. In a profile of 16 s on a busy machine that was 15% of the hot lane, and nothing else had over 6%.
At 600,000/s the lane was full after 4 s. We wrote a test of four fixed words in place of the loop, but its measurement did not finish, so it is not in the code.
