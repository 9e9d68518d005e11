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

So huge pages matter only for the large tables, and batches of 64 are enough. Even huge pages get dearer with size, so the host probably maps them as small ones.

That loop does nothing with a row, which hides a trap. With 20 ns of work for each row, a miss adds this much:

| | 16 MB | 1 GB |
|---|---|---|
| A burst of 16, 64 or 256 prefetches, and then the work | 12, 60, 79 | 28, 30, 34 |
| A burst of 64 prefetches, then a load of each, and then the work | 18 | 16 to 33 |
| One prefetch in the work's loop, 16 rows ahead | 6 | 58 |

We infer that the processor drops prefetches once about two dozen are under way. In a large table the page walks slow them down enough, but there a lone prefetch holds up the work behind it.
So wallets, indexes and sieves are fetched in bursts of loads (`fetch_each`), and a checkpoint prefetches its memtable's rows from within its loops.

## How it was measured
`scripts/meter --native --groups 6 --lanes 2 --wallets 12000000 --transfers 3000000 --unsaved-kib 49152` under `perf record`, with two builds running at the same time on a busy machine.
The figures are ns of CPU for a transfer on three nodes, summed by function. Code that had not changed agreed within 2% in each pair. Only figures of one pair can be compared.

## Each change's gain

| change | where | before | after |
|---|---|---|---|
| Chunks of 512 KiB, an index with no directory and one cache line for a search, and sieves in one piece | applying, finding wallets, checking ids | 3,150 | 2,297 |
| A commit's sections and wallets are fetched in bursts, its legs are read once, and a segment is checked an opening at a time | applying | 1,411 | 1,250 |
| Timestamps are sorted by all their digits, with the row's number in the same word. Postings are written in flat passes | checkpoints | 974 | 958 |

The later rows are from runs with 9 million wallets, 1.6 million transfers and half the memtables.

On a quiet machine of 32 cores, release builds ran `peak` at 600,000/s for 15 s on 20 million wallets, in three alternated pairs. The later build had all these changes and no others.
So its leaders did not yet call `find_all` and `are_new`. No request was missed, and no answer was wrong.

| | before | after |
|---|---|---|
| Cores of the three nodes | 11.19, 11.05, 11.02 | 10.78, 9.97, 11.02 |
| The lanes, ns a transfer | 11,566, 11,621, 11,542 | 11,088, 9,931, 11,472 |
| The checkpoints' threads | 1,874, 1,861, 1,839 | 1,793, 1,669, 1,842 |
| The store alone with merges (`measure`), ns a posting | 420, 446, 440 | 401, 397, 411 |

In the last run the machine waited 26 s for its host's cores, and in the others 1 to 11. **The gains are about 4% of each, far less than the profile promised.** We suppose that most stalls moved to wherever the line is now first read.

## What failed
- **A burst of prefetches before each batch of a checkpoint.** 44% of the samples of the loop that followed were still on its first load. That is how the dropping was found.
- **Gathering the leaders' prefetches into bursts** (`prefetch_together`) cost 300 ns more than making each where it arises.
- **A byte for each posting, to say whether it is nameless.** With a million postings that table missed the cache, at 140 ns a transfer. It is now a bit.
- **A special path for two legs.** Three transfers in ten have a fee, so its branch was as bad as the loop's.
- **One loop over the lines of all sieves, prefetching 12, 20 or 32 ahead.** With nine runs an id took 210 to 290 ns, and with a burst for each sieve 220 to 300. That was within the noise, so it is not in the code.

## What is left
The aims were 0.9 µs for applying, and 0.8 for checkpoints with merges. **Both are missed.** Checkpoints alone still take 1.7 to 1.8 in the runs above.
- **A wallet's row costs 30 to 50 ns however it is fetched,** which we put down to page walks. There are 6.5 of them for a transfer on three replicas.
- **A checkpoint reads or writes about 18 cold lines for a transfer,** by count, on another core than the one that wrote them. About 9 would do if it streamed. That needs rows that are filed by wallet as they come, which moves work to the lanes.
- **Merges** take about 250 ns a level before the kernel. Each row waits for the last through a tournament. Merging windows of leaves in flat passes was not built.
- **Each new id asks every run's sieve,** at about 25 ns each, and a busy book has 10 to 16 runs. A thousandth of those let it through to a lookup of 10 µs. That limits one hot payer. One filter for all the runs of a level, extended at each checkpoint, would leave two or three.
- **Bytes.** By the meter a transfer logs 230 on three replicas, and a checkpoint and one level of merges write 340 to 380. So two levels come to about 720, where the aim was 600. The rest is [the price of quick statements](history-in-parts.md#the-options).
