# Performance before 0.5.0

This was the manual's page at `1de8a09e`, and "now" and "present" mean that time. Most of its figures are of 0.3.0 or earlier. [performance.md](../docs/performance.md) has today's.

## Midway to 0.5.0

Three nodes and the load generator share a 32-core AMD EPYC VM and its disk, with fsync and TLS on. Every answer is [checked](../docs/benchmarks.md), and none was wrong.
The versions took turns, three runs each. **The runs are seconds long, so they show no sustained rate.**

Each run is `scripts/bench.sh` with the arguments below and `--warmup 1`, on a new cluster with 1M wallets unless they say otherwise. Times are in milliseconds.
No request was missed unless a row says so, and a dash means that over 1% were. What is worse than in 0.4.0 is bold. The VM's host was a little busy during the last two runs of the present version.

| arguments | figure | 0.4.0 | now |
|---|---|---|---|
| `peak --rate 600000 --seconds 15 --wallets 10000000` | confirmed per core-second | 49,900, 51,400, 51,800 | 95,400, 87,300, 90,900 |
| | median | 11.0, 11.1, 10.9 | **13.2, 13.7, 13.3** |
| | p99 | 16, 16, 21 | **19, 20, 19** |
| `peak --rate 1500000 --seconds 10 --wallets 10000000 -- --lanes 4` | requests missed | | 0, 327,000, 244,000 |
| | p99 | | 97, –, 2,218 |
| `peak --rate 120000 --seconds 6` | the servers' cores | 3.4, 3.5, 3.5 | 2.2, 2.4, 2.3 |
| | median | 6.3, 6.2, 6.2 | 5.6, 5.7, 5.6 |
| | p99 | 8.8, 8.7, 8.7 | **9.3, 9.4, 9.3** |
| The same with `--reference-bytes 24` | the servers' cores | | 2.4, 2.5, 2.5 |
| `peak --rate 5000 --seconds 4` | the servers' cores | 4.0, 4.0, 3.9 | 1.4, 1.6, 1.4 |
| | median | 4.1, 4.2, 4.1 | **4.6, 5.0, 4.7** |
| | p99 | 5.4, 5.6, 5.5 | **6.5, 8.1, 6.6** |
| `callers --callers 1 --seconds 3` | median | 3.2, 3.1, 3.1 | 1.23, 1.26, 1.13 |
| `callers --callers 64 --seconds 3` | transfers a second | 18,200, 18,300, 18,100 | 43,000, 42,900, 44,800 |
| `callers --callers 1000 --seconds 3` | transfers a second | 125,000, 116,000, 111,000 | 229,000, 145,000, 178,000 |
| | per core-second | 19,200, 16,800, 15,700 | **12,700, 11,300, 11,400** |
| `peak --workload cards --rate 120000 --seconds 6` | confirmed per core-second | 16,800, 16,100, 15,800 | 31,900, 29,700, 27,200 |
| | median | 7.1, 7.4, 6.9 | 6.7, 7.1, 7.3 |
| `hot-debit --rate 1000000 --seconds 5` | requests missed | 2.3M, 2.8M, 1.3M | 183,000, 121,000, 0 |
| | p99 | –, –, – | –, –, 424 |

Each version ran its own generator. The present one gives `callers` more threads, which by itself added about a tenth at 1,000 callers.

### Other loads

**All other figures are of release 0.3.0 or earlier.**

    scripts/bench.sh peak --rate 120000 --seconds 20 --wallets 40000000
    scripts/bench.sh peak --rate 120000 --seconds 8 --wallets 40000000 -- --groups 2000
    scripts/bench.sh peak --rate 5000 --seconds 5
    scripts/bench.sh callers --callers N --seconds 4
    scripts/bench.sh kill --rate 400000 --seconds 12 --wallets 8000000

Times are in milliseconds. `peak` declines 5% on purpose, and confirmed the rest. No request was missed unless a row says so.
The host was quiet.

| case | figure | 0.1.0 | 0.3.0 |
|---|---|---|---|
| `peak`, 120,000/s | transfers' median | 6.1, 6.2, 6.2 | 6.0, 5.5, 5.7 |
| | their p99 | 10.9, 10.2, 9.7 | 9.8, 8.8, 8.7 |
| | reads' median | 7.0, 7.2, 7.2 | 5.5, 4.9, 5.1 |
| | their p99 | 12.8, 12.1, 11.5 | 9.8, 8.4, 8.4 |
| | confirmed per core-second | 26,300, 23,300, 21,100 | 27,400, 30,400, 29,300 |
| The same with 2,000 groups | transfers' p99 | 19.7, 26.2, 21.1 | **48.9**, 24.9, 26.1 |
| | reads' p99 | 32.3, 36.3, 33.1 | **51.6**, 23.4, 26.0 |
| | confirmed per core-second | 8,100, 7,100, 7,600 | **6,500, 6,900, 6,800** |
| `peak`, 5,000/s | transfers' median | 2.2, 2.3, 2.3 | 1.8, 2.0, 1.7 |
| | their p99 | 3.9, 3.8, 3.9 | 3.5, 3.6, 3.1 |
| | the servers' cores | 3.9, 3.8, 4.0 | 4.0, 4.1, 4.0 |
| one caller | median | 1.32, 1.57, 1.33 | 1.23, 1.23, 1.18 |
| 64 callers | transfers a second | 31,400, 30,400, 31,900 | 34,900, 35,900, 36,600 |
| 1,000 callers | transfers a second | 123,000, 126,000, 133,000 | 137,000, 142,000, 149,000 |
| a node killed at 400,000/s | longest wait | **273**, **258**, 238 | 236, **279**, 229 |
| | p99 in the next second | 19, 18, 20 | 16, 18, 18 |

### High rates and hot wallets

The command is `scripts/bench.sh CASE --rate R --seconds S --warmup 1`, with `--wallets 40000000` for `peak`. A dash means that over 1% were missed.
**The host was busy,** and took cores from the VM. An earlier build held 700,000/s for 90 s at a p99 of 23.7 ms, in one run on a quiet host.

| case | figure | 0.1.0 | 0.3.0 |
|---|---|---|---|
| `peak`, 650,000/s for 120 s | requests missed | 17%, 7.4%, 1.6% | **0.4%, 0.2%, 10.5%** |
| | median | 72, 41, 21 | 13, 21, 37 |
| | p99 | –, –, – | **74, 72, –** |
| | thousands per core-second | 30, 32, 35 | 46, 41, 40 |
| | cores that the host took | 6.3, 2.4, 1.0 | 1.7, 4.0, 5.8 |
| `hot-debit`, 450,000/s for 20 s | missed | 35%, 28%, 18% | 0, 0, **1.1%** |
| | p99 | –, –, – | **353, 953, –** |
| `hot-credit`, 1,000,000/s for 20 s | missed | 40%, 27%, 35% | 0, 0, 0 |
| | p99 | –, –, – | **87, 27, 414** |
| `merchant`, 1,100,000/s for 20 s | missed | 3.8%, 0, 6.7% | **6.4%**, 0, 0 |
| | p99 | –, 203, – | **–**, 21, **42** |
| | thousands per core-second | 64, 66, 71 | 83, 101, 95 |

### An aged ledger

`FILTER_MIB=16 LENGTH=30 scripts/aged.sh` has ten times the random ids that [its filters](../docs/storage.md#memory) have room for. In one run each, 350,000/s and 200,000/s missed a fifth to a quarter of their requests, as the disk made up to 90,000 reads a second.
114,000/s missed none, at a p99 of 33 ms. The host was busy in the last two. After a start, the first 4 s or more are slow at each of these rates.

## Targets

These are for the same machine. A top rate counts only if it holds for 120 s, in three runs of three. Cases that [the first table](#midway-to-050) lacks are judged by release 0.3.0.

| case | target | result |
|---|---|---|
| `peak` at p99 ≤ 25 ms | 1,200,000/s | **Not shown.** No run of this version lasted that long |
| an aged ledger | half the top rate | **Missed** |
| `peak` at p99 ≤ 10 ms | 600,000/s | **Missed,** by a factor of 2 |
| per core-second at the top rate | 120,000 | **Missed,** by a factor of 1.3 at 600,000/s |
| 120,000/s: transfers' median; per core-second | 3 ms; 55,000 | **Missed,** by factors of 1.9 and 1.1 |
| 5,000/s: cores; median | 1.2; 1.2 ms | **Missed,** by factors of 1.2 and 3.9 |
| one unary caller's median | 0.75 ms | **Missed,** by a factor of 1.6 |
| `hot-debit` and `hot-credit` at p99 ≤ 25 ms | 1,000,000/s | **Missed.** `hot-credit` carries that rate more slowly, and `hot-debit` in one run of three |
| `merchant`, per core-second | 150,000 | **Missed,** by a factor of 1.6 |
| 120,000/s with `--groups 2000`: p99; per core-second | 15 ms; 18,000 | **Missed,** by factors of 1.7 and 2.6 |
| 64 and 1,000 unary callers | 60,000 and 350,000/s | **Missed,** by factors of 1.4 and 2 |
| a node killed at half the top rate | no wait over 250 ms, and p99 back within 2 s | **Missed** in one run of three at 400,000/s, by 29 ms. With 40M wallets at 350,000/s, the longest waits were 291, 250 and 256 ms. The p99 was back in time |

## The roofline

The limits are estimates from microbenchmarks, and from a sketch of three replicas' data path. It has real sockets, encryption and syncs, but no clocks, elections or retries. The machine was busy.

| what | least cost | limit |
|---|---|---|
| CPU, in large batches | 1.5 µs for a transfer and its read | about 600,000 per core-second |
| CPU, with a round of replication each millisecond | 0.65 ms a round, mostly to wake threads | 0.65 cores at a light load, and 145,000 per core-second at 120,000/s |
| The disk | about 700 bytes a transfer with one level of merges, at 1.2 to 2.1 GB/s | about 2M/s in a burst. This disk [takes only about 450 MiB/s of new blocks](sustained-rate.md#what-the-spells-were) without slowing, which is about 700,000/s with two levels |
| One hot wallet | 0.4 µs on its leader's thread | 2.5M/s |
| One caller | a sync of 0.16 to 0.39 ms, and 40 µs for each sleeping thread on the way | 0.6 ms, or 0.45 if threads poll |

### Where the time goes

These profiles are of release 0.3.0. [The journal](where-the-time-goes.md) has this version's on 18 machines.

- **At a light load, in the kernel.** System calls take 62% of the nodes' CPU for a lone caller, and 45% at 5,000/s. A lone transfer crosses about a dozen sleeping threads.
  Even a cluster with one lane and one group [misses the targets for latency](cheaper-rounds.md#bounds).
- **At 120,000/s, in waits for company.** Of a transfer's 5.6 ms, 1.5 go to its batch, 1.1 to its entry and 0.4 to the log's next write. The sync takes 0.4, commit-wait 0.01, other work in the lanes 1.2, and the client and the API 1.0.
  Shorter waits [cost more CPU](fewer-lanes.md#the-trade-between-latency-and-cpu). Each of 1,000 unary callers waits two such batches for a call. With 64 there are no batches, and a call spends 1.4 of its 1.8 ms in the lanes' hops and syncs.
- **With 2,000 groups, in Raft.** A transfer makes nearly two log entries of its own, in groups whose state has left the cache.
- **At a heavy load, in bookkeeping for each transfer.** The lanes take 57%, saving and merging history 17%, and the API's threads 15%. The lanes' work is [spread thinly](rows-in-the-log.md):
  some 30,000 instructions for a transfer and its read. The busiest lane is full at about 850,000/s.
- **With one hot payer, in its leader's lane,** which decides every transfer. About 15% of that is checking each id against its book's runs.

## Other workloads

These are three runs each on 32 cores, of builds between 0.1.0 and the present one. In such runs, `scripts/build-pgo.sh` gave 10 to 20% more per core-second.

### Holds

`scripts/bench.sh peak --workload cards --open-holds 10000000 --rate 120000 --seconds 30 --warmup 1 --wallets 40000000` missed no request.

| median, ms | p99 | longest | server cores |
|---|---|---|---|
| 10.9, 11.0, 10.7 | 18.0, 17.5, 18.0 | 36, 29, 36 | 7.9, 7.4, 7.8 |

### The feed

With `scripts/bench.sh feed --rate R --consumers N --seconds 8 --warmup 1`, an event reaches the Rust client within 48 to 50 ms of its timestamp at p99, for one consumer at 120,000/s.
Six consumers at 600,000/s take 50 to 70 ms. [Earlier runs](performance-of-0.1.0.md#the-feed) show what that costs the nodes. Other clients are [slower](../clients/conformance/README.md#timings).

## Measured on an earlier version

These are single runs from before 0.1.0, on the same kind of VM. [The journal](performance-of-0.1.0.md) has the rest, with plots.

### PostgreSQL

`scripts/postgres.sh CASE --seconds 4 --clients "16 64 256"` runs a primary and two standbys with quorum commit. Meridian ran `scripts/bench.sh CASE --rate 600000 --seconds 5`. Both had 1M wallets.

| case | PostgreSQL at its best | p99 | Meridian | p99 |
|---|---|---|---|---|
| `uniform` | 24,003/s | 36.4 ms | 598,965/s | 20.1 ms |
| `merchant`, where 20% pay one wallet | 3,943/s | 40.2 ms | 598,834/s | 21.9 ms |

PostgreSQL's client sends one transfer a round trip, where Meridian's batches. [Unary callers](../docs/benchmarks.md#ordinary-callers) are the fairer comparison, here in three runs each on 9 cores of a busy Intel VM:

| callers | PostgreSQL | Meridian |
|---|---|---|
| 1: median, ms | 1.35, 0.82, 0.99 | **3.4, 1.08, 1.23** |
| 64: transfers a second | 17,600, 22,300, 18,200 | 29,400, 32,100, 24,600 |

### Memory and restart

In `scripts/bench.sh restart --wallets 40000000 --rate 120000 --seconds 300 --audit-at 150`, the largest node grew from 2,459 to 2,545 MiB, about 3 bytes a transfer.
That goes on until the filters' [budget](../docs/storage.md#memory) is full. All nodes were then killed, after 36M transfers, and served again in 8.1 s.

### Failover

`scripts/bench.sh CASE --wallets 40000000 --rate 120000 --seconds 24`. [Promises](../docs/promises.md) has the present limits.

| case | longest wait, ms | p99 of the fault's second, ms | worst second's p99 after the node's return, ms |
|---|---|---|---|
| `kill`, back after 8 s | 554 | 479 | 17 |
| `pause` for 3 s | 581 | 522 | 24 |
| `stop` (SIGTERM), back after 8 s | 29 | 16 | 19 |
