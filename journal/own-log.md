# A log of our own, and the page cache

All profiles are of `peak` with 10M wallets on a 32-core VM that other work kept at a load average of 20 to 50.
They are single runs, so shares of a profile are given, and latencies only from quiet machines.

## Why raft-engine went
At `bd0debe` and 120,000 transfers a second, the log's thread was 16.4% of a node, and 5.6 of those points were
outside the kernel: raft-engine's index, protobuf and copies. We already worked around
[its index and four traps](log-tail.md), and used nothing of it but append, read and purge.

With our own log (`75d1a2f`) the thread was 12.5%, with 3.0 points outside the kernel. That alone would hardly pay
for some 1,100 lines. The rest does:

- An entry is read alone, where raft-engine read the whole write that held it.
- An entry takes 12 bytes of index.
- Damage in the newest file is told from a torn write, except in its last frame.
- The folder stops near 2.7 GB, and not 4.
- One function applies a frame, whether it was just written or is read at a start.

The price is that a start reads the whole log, and that its crash safety is now ours to test
(`log/power_cuts.rs`). That test tears writes in files. It cannot show that a device keeps what it has synced.

## Why memory took minutes to level off
It was the log filling. The baseline wrote 56,000 entries a second on each node, and each stayed in two indexes,
raft-engine's and the replica's, until 2 GiB of log was retained. That is from reading the code and the counters:
we did not profile the heap. The indexes are now 28 bytes an entry, and waves make far fewer entries.

## First touches
With the engine cheaper, the kernel's clearing of fresh pages for the page cache was the store's largest cost:
6.1% of a node at 300,000 a second, and 3.5% in another run. A VM pays its host for each page that it has not used lately.

| writing 1 GiB in pieces of 256 KiB, twice | CPU ms |
|---|---|
| through the cache, with memory that the VM had just used | 457, 454 |
| the same, dropping each piece afterwards | 333, 391 |
| `O_DIRECT` | 152, 143 |

| a 28 KiB write and its sync, three times | CPU µs | p50 µs |
|---|---|---|
| through the cache | 35, 37, 41 | 100, 101, 114 |
| the same, dropping old pages | 33, 34, 36 | 102, 109, 128 |
| `O_DIRECT` | 28, 28, 30 | 93, 92, 96 |
| `O_DIRECT` and `O_DSYNC` | 29, 29, 30 | 91, 90, 108 |

So runs and spare files are written and merged with `O_DIRECT`. The log is not: it is read while it is written,
and mixing the two ways in one page is not worth 7 µs. It drops all but its last two files from the cache instead.
The saving, merging and upkeep threads went from 1.10 cores to 0.63 (one pair of runs).

**That gain is only there on memory that the VM has not used.** In a later pair on used memory there was none.
Three alternated pairs on another VM could not tell the two apart: 28,184, 33,690 and 35,053 confirmed per
core-second before, and 32,736, 31,998 and 30,511 after, while its CPUs waited 38 to 156 s a run for the host.
Merges took about 0.9 s there, against 0.5 s from the cache. We kept it because a node's use of the cache no longer
grows with its history, and because the kernel was reading ahead by up to 8 MiB on whichever thread missed.

## What is left is the syncs
The log's thread is about a tenth of a node at 120,000 a second, nearly all of it in the kernel, sleeping and
waking. In an early build with waves, a node synced four or five times a wave. Sleeping 800 µs before each write took 3,034 and 2,822
syncs a second to 1,227 and 1,093, and the thread from 0.33 cores to 0.26 and 0.23, for 0.4 ms more at the median.
That was not kept: the lanes know when more is coming, and the log does not.

## The spikes
We timed every sync and turn of over 4 ms, and every rotation, checkpoint and merge.

- On the shared machine, syncs of 40 ms hit all three nodes in the same instant, and were 10.25 and 25.6 s
  apart. That fits the kernel's five-second writeback of other programs' files. We did not prove it.
- On the VM with the busy host, long turns used a fraction of their time as CPU, with no sleep and hardly a fault.
- On a quiet VM (`67c3c58`, `restart --rate 120000 --seconds 300 --wallets 40000000`), through 159 rotations and 132
  merges, the longest sync was 8.6 ms and the longest transfer 28.5 ms. Read p99 was 8.6 ms: 8.1 in a typical second of
  the first half minute, and 8.8 in the last.

So we found no spike that is the store's. We have no traced run at 300,000 a second on a quiet machine.
