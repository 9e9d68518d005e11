# An aged ledger

## The problem
With 60 million random ids and `--filter-mib 8`, a node has about one bit of memory for each id. [Sieves](bounded-history.md) then let nearly every new transfer through to the filters
of all the large runs of its book. The lane started each of those reads itself, and made it again afterwards, so it checked 45,000 a second at most. The aim was 120,000 a second at p99 25 ms.

## What the disk can do
Random reads of one file on the shared VM's disk, from one thread, measured twice:

| reads at once | through the page cache: a second, and CPU for each | `O_DIRECT` with `io_submit` |
|---|---|---|
| 4 | 25,000 and 36,000; 14 and 11 µs | 25,000 and 41,000; 11 and 10 µs |
| 16 | 38,000 and 74,000; 4.9 and 5.1 µs | 53,000 and 81,000; 3.3 and 4.0 µs |
| 64 | 68,000 and 161,000; 3.5 and 3.6 µs | 112,000 and 139,000; 2.0 and 2.5 µs |

Three nodes share that disk with their logs. So even one read for each transfer is too many, and no way of reading mends that. We kept to the page cache, which needs no unsafe code,
and which spares the read altogether on a machine with memory to spare.

## Options, on paper
| | reads for a new id |
|---|---|
| Sieves for every run of every book, as before | 3 or more |
| The memory for leaders alone, shared out as well as can be among their runs | about 1.1 |
| One sieve for a whole book, and behind it each run's filter | about 1 |
| The memory for leaders alone, and one filter on disk for a whole book | about 0.35 |

A sieve of 2.7 bits an id lets through 31% of new ids, however many ids it has. So what counts is that there is one sieve and one filter to ask.

Overlapping the check with replication would hide its wait, but save no read, and a Begin in the log would no longer show that its identity is new. The wait is only a millisecond or two.

## What we built
- **A union**, one filter for all of a book's runs, made from their tables of identities. Only a book that causes reads makes one, so followers never do. It is outside the manifest,
  so copies, quarantine and recovery know nothing of it. Once runs are archived, those tables, at 6.7 bytes an id, are all that must stay on the node to make it again.
- **One rule for when:** each read adds to a debt, and a union is made when the debt is about its price. That covers a new leader, runs that pile up, and a merge that cuts across the last union.
- **Room goes where it saves most reads.** It replaces halving the largest sieve. A book that has caused no read for 5 s counts for a hundredth.
- **Searches in batches**, on one thread, whose answers go back to the lane.

## The figures
`scripts/aged.sh`, three nodes and the load on 9 cores of a shared VM, `peak` at 120,000 a second. All files of the books were dropped from the page cache some 30 times a second, and the device's own counters showed the reads.
The disk had no room for 60 million transfers, so these have about the same history for each MiB of budget. The rows are in the order in which they were run.

| build | ids, and MiB | measured for | p50, p99 ms | reads for a transfer, start included | the host |
|---|---|---|---|---|---|
| first version | 20M, 3 | 25 s | 8.3, 42 | 0.40 | busy with builds |
| first version | 24M, 3 | 25 s | 22, 5,829 | 0.56 | busy with builds and tests |
| as it is now | 27M, 4 | 20 s | 19, 981 | 0.38 | the same |
| the same, with a budget that holds all | 30M, 1,024 | 12 s | 5.8, 9.8 | 0 | quiet |
| as it is now | 32M, 4 | 12 s | 7.4, 12.6 | 0.46 | quiet |
| as it is now, a release build | 30M rising to 41M, 4 | 90 s | 10.2; 7% missed, and p99 over 25 in about half of the seconds | 0.48 | other clusters on the same disk, load average over 200 |

On the quiet host the disk made 38,000 to 60,000 reads a second, and the nodes took 5.2 cores against 3.7.

**So the aim was seen to hold only for 12 s, at half the size, and was missed in the long run.** In that run the disk made 35,000 reads a second at first and 70,000 at the end, as history outgrew a word of sieve
for each line. Other clusters were syncing several thousand times a second. Requests were missed in one stretch of 8 s, about when a read's mean wait rose from 0.5 ms to between 1 and 2, and a sync's from 0.3 to between 0.8 and 1.5.
It needs repeating at full size on a disk of its own.

## Wrong guesses
- *The more reads at once the better.* The first version started those of 256 searches together. After a start no book has a union, so that was thousands, and a union's own reads and writes had to queue behind them,
  on the threads that merges use. The second run took 13 s to recover. Now 48 reads go at once, unions have their own threads, and a search of many runs runs up the debt at once. The first second after a start still has a p99 of 1 to 3 s.

## At 600,000 a second, on paper
Ten times the history that 16 MiB have room for is 60M ids, or 6.4 bits for each that a node leads. About 10% of new transfers then need a read. Two minutes later it is 2.9 bits and 31%, or 190,000 reads a second, which is more than the disk above made.
No filter can do better than 1.2% and 13%. A ribbon filter in lines of 512 bits would give about 4% and 19%, and take some 300 ns an id each time that a union is made. We did not build it.
