# The baseline: locks, an LSM tree, and a Raft group for each shard

Commit `57432fd`, tagged `baseline`. It is the first that ran the whole job on real processes, with the
textbook choices as its defaults: exclusive wallet locks through commit-wait, `fjall`, and as many Raft
groups as shards.

It is not an earlier generation of the code. Escrow, the run store and shared groups were written at the
same time, behind the same seams, and are in that commit as settings. So the comparison with it measures
those three choices and the tuning since, and little else. Today's build gives the same design with
`up --admission locks --store fjall --groups 2000`.

All figures are single runs of `scripts/bench.sh`, 3 to 6 s long, with 3 nodes and 1M wallets on an
otherwise idle 32-core VM. Runs alternated with the present design are in [performance-of-0.1.0](performance-of-0.1.0.md#against-earlier-versions).

## `peak`

| shards | offered/s | confirmed/s | p50 ms | p99 ms | missed | cores |
|---|---|---|---|---|---|---|
| 64 | **500** | 477 | 2.6 | 11.1 | 0 | 2.1 |
| 64 | 1,000 | 944 | 4.3 | 115 | 0 | 2.9 |
| 64 | 2,000 | 1,072 | 61 | missed | 901 | 5.6 |
| 2,000 | **500** | 476 | 2.9 | 14.9 | 0 | 2.7 |
| 2,000 | 1,000 | 904 | 5.2 | 320 | 0 | 3.5 |
| 2,000 | 2,000 | 908 | 589 | missed | 2,865 | 9.8 |

The highest rate tried that holds p99 ≤ 25 ms is 500/s at either size. The same build confirms 60,000/s
of `uniform` at p99 16 ms, so the limit is the lock on the fee wallet, which 30% of transfers need.

## One hot wallet

`hot-credit`, offered 1,000/s, 64 shards:

| clocks | confirmed/s |
|---|---|
| as they are, about 0.1 ms wide | 335 |
| 1 ms intervals (`clock-1ms`) | 344 |
| 18 ms intervals (`clock-18ms`) | 140 |
| one master unlocked at 30 ms (`unlocked`) | 311, which is 7% less |

We expected 55/s at 18 ms, one transfer a commit-wait. It is more because a request is stamped when it
arrives, not when it gets its locks, so most of its commit-wait passes while it queues. Locks do not need
a later stamp here: the floor orders it after the previous holder. That flatters the baseline.
