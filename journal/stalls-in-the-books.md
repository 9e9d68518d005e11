# Stalls in the books

## The problem
At 600,000 transfers a second on 40 million wallets, applying the log took about 3.5 µs for a transfer on three replicas, and checkpoints 1.9.
A prototype took 0.3 and 0.5. Earlier work had cut instructions by 41%, and the time had hardly followed.

`perf annotate` put 41% of the posting loop's samples, and 67% of `prefetch_wallet`'s, on one kind of instruction: the load of a *chunk's address*.
Large arrays were made of chunks of 16 KiB, so a node's tables of chunks took about 2 MB. Each prefetch first waited for a miss in one of those tables.

## What memory costs here
Random reads of one line, in ns, on a busy VM. The third level of cache is other tenants' too, so anything beyond the second is a full miss.

| size | each needs the last | in batches of 16 | of 64 | of 256 |
|---|---|---|---|---|
| 16 MB, small pages | 186 | 19 | 12 | 10 |
| 1 GB, small pages | 473 | 59 | 36 | 50 |
| 16 MB, huge pages | 153 | 17 | 10 | 13 |
| 1 GB, huge pages | 278 | 25 | 18 | 18 |

So huge pages matter only for the large tables, and batches of 64 are enough.

## How it was measured
`scripts/meter --native --groups 6 --lanes 2 --wallets 12000000 --transfers 3000000 --unsaved-kib 49152` under `perf record`, with two builds running at the same time on a busy machine.
The figures are ns of CPU for a transfer on three nodes, summed by function. Code that had not changed agreed within 2% in each pair. Only figures of one pair can be compared.

## Each change's gain

| change | where | before | after |
|---|---|---|---|
| Chunks of 512 KiB, an index with no directory and one cache line for a search, and sieves in one piece | applying, finding wallets, checking ids | 3,150 | 2,297 |
