# Bounded memory, whatever the history

## The problem
Every new transfer must be shown not to have been decided before, for ever. The runs' Bloom filters did that from
mapped files, at 2.7 bytes a transfer. Memory rose without end, and once the kernel took the pages back a lane would
have waited for the disk in a page fault.

With ids that clients choose at random there is no way round it: an exact answer takes memory that grows, or reads.
So the choice is how the reads set in, and who waits for them.

## Options, on paper
- **Keep the newest runs' filters whole, and no others.** Each old run then costs every new transfer a read.
- **One cold filter for each book**, rebuilt as runs age. It alone needs only one read however long the history, but
  it is a second structure to merge, copy and recover. It is the next step if a node must outgrow its budget by far.
- **Filters only on leaders.** Three times the reach, but a failover would begin with none.
- **Forget old ids.** It breaks P5.
- **Sieves**, which we built. Each word of a filter's line is a filter by itself, so half a line is still worth
  having. A node keeps 8, 4, 2, 1 or 0 words of each line, and halves the largest sieve when the budget is full.

## The figures
`measure --wallets 4000000 --rate 2000000 --seconds 30 --no-log --follower --filter-mib M` at `5d58f21`: 60M transfers,
whose filters take 150 MiB. Single runs on a shared VM. Checks come 32 at a time, as in a turn.

| budget | sieves at the end | own memory at 10, 20, 30 s | a check, files cached | nothing cached | set aside | their wait: p50, p99 |
|---|---|---|---|---|---|---|
| 1,024 MiB | 149.7 MiB | 643, 650, 713 MiB | 0.42 µs | 0.69 µs | 0.4% | 0.4, 6.2 ms |
| 40 MiB | 39.9 MiB | 596, 602, 607 MiB | 1.3 µs | 12 µs | 83% | 1.0, 2.1 ms |
| 8 MiB | 7.7 MiB | 660, 663, 664 MiB | 3.3 µs | 22 µs | 99% | 2.1, 4.4 ms |

The times of a check are the lane's own. Most of the cold ones is probably the kernel starting the read that it
was asked not to wait for. A cluster with a budget of 0 and its filters in the page cache held 120,000 a second for
60 s at p99 11.9 ms. We did not run a cluster whose filters outgrew the page cache too.

## Waiting off the lane
A lane tries a small read from the page cache alone (`RWF_NOWAIT`). If that fails, another thread makes the same read
and throws the answer away, and the message is set aside until then. Reads that could return "not yet" would have saved
doing them twice, but put a new state into every path of the leader. A late message is something that it already survives.

## Followers only append
Two replicas of three are hardly ever asked anything, yet each kept an index of its decisions and summaries of its hot
wallets. Now the first search builds them, many rows at a time. In profiles at 300,000 a second, `Decisions::push` and
`summarise` were 3.0% of a node, and what replaced them is 1.0%. A new leader's first look pays for the memtable so far.

[Summaries were linear in the lateness](books.md#wrong-guesses), which came to 22% of the hot leader's thread in a
cluster of 48 nodes. A stretch that reads keep straddling is now sorted. With postings up to 2 s late, repeated reads
went from 282 µs to 1.1 µs, and at 100 ms from 45 µs to 0.8 µs (`measure --wallets 100000 --groups 1 --lanes 1 --rate 50000
--seconds 5 --late-ms L`). That is its best case, since nothing was being written.

## Smaller runs
Once the log's records were packed, runs were twice its bytes. Packing each leaf by column took the load above from 120
bytes written for each posting to 88, but from 434 ns of CPU to 507. With tighter loops and a tournament in the merge
it is 462 to 491, and a shorter load gave 388 and 412 against 371 and 383. So a quarter less disk costs about a tenth
more CPU in the books, which is under 1% of a node. Most of what is left is the random ids.

An audit of cold history took 41 µs a wallet, a block at a time. Its pages now read ahead, and it takes 6 µs.
