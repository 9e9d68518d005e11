# What holds up the log's sync

Every transfer waits for the log, so its tail is the transfer's. All figures are from a 32-core VM with
ext4 (no journal, `discard`). All but the first table were taken while other work kept the load average
at 40 to 70 and shared the disk, so only large differences mean anything.

## Overwrite, don't append
1,500 writes of 20 kB, each with `fdatasync`, twice:

| the file | p50 µs | p99 µs | CPU µs |
|---|---|---|---|
| grows | 292, 313 | 483, 548 | 125, 117 |
| reserved with `fallocate`, as raft-engine does | 222, 301 | 419, 472 | 80, 114 |
| filled with zeros beforehand | 104, 137 | 258, 319 | 40, 47 |

raft-engine recycles files only once the log has reached its full size, and can prefill only at start,
which would cost every small node gigabytes. So a background thread keeps one zeroed spare, once a node
has written enough to need it. That writes the first 4 GB twice, for 3% of a node's CPU meanwhile.

## Pace the runs
`measure --wallets 4000000 --rate 480000 --seconds 15`, from queueing a log write to its report, twice:

| | p50 ms | p99 ms |
|---|---|---|
| as built: each 256 KiB of a run is written back before the next | 1.2, 0.9 | 11.7, 7.8 |
| runs left to one sync at their end | 0.9, 0.6 | 26.2, 25.3 |
| paced, but no spare log file | 1.2, 1.9 | 13.8, 8.5 |

At twice that rate (200 MB/s of log, and 250 MB/s of runs) p99 was 58 ms on this disk.

## Delete slowly
Unlinking 256 MB held another file's syncs for 31, 24 and 18 ms. Truncating it 2 MB at a time held them
for 8.5, 7.0 and 7.0 ms, which was the noise. Merged runs are deleted that way.

## The stall that was not the disk
Short benchmarks hid the worst one. Over 130 s of `peak` at 120,000 a second, we timed the parts of every
log write that took over 5 ms. In 400 of them on one node the time went into raft-engine's *memory*
index, for up to 122 ms. It keeps a group's entries in one array, which it shrinks to fit at each
compaction and doubles again at the next append, and a busy group retains on the order of 100,000.

Retaining less would make a returning node copy whole books, and a patched raft-engine would be ours to
maintain. Instead every 1,024 entries are a raft-engine group of their own. In the same benchmark, 2
writes then spent over 5 ms there, the worst 8 ms. That second run was overloaded by other work, so it
says nothing about transfer latency, but it wrote as much log.

## raft-engine's traps
- `sync()` does nothing, because it is an empty write.
- Recovery checks the entries of the last write only, and a purge trusts compactions that may not be
  synced. So each write here is one batch, and is always synced.
- Reading an entry reads the whole write that held it, with all other groups' entries. A start therefore
  takes sizes from the indexes and finds terms by bisection.
- A file that is cut short can make recovery panic. The store turns that into its usual advice.
