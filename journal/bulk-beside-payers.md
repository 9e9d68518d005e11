# Bulk work beside payers

[The first limits](limits.md) kept every attack from stopping payments, but two still missed the aim of twice the quiet p99: sixteen journals
over transfers of 1,000 legs, and a flood of such transfers. This entry has the second design.

All runs had three nodes of one lane, the payers and the attacker on 9 cores of a shared VM, with the optimised debug build. The payers were
`meridian bench --workload uniform --wallets 10000 --rate 2000`, and the journals `meridian journal --json`. Each figure is one run. Other work stalled
the VM's disk, so the data was in memory (tmpfs) from the second design on, unless it says otherwise. That lowers the quiet p99, and with it the bar.

## Where the time went
We suspected long steps, merging, and pages ahead of payments on a link. It was mostly the sheer amount of work. One journal took an eighth of
each auditors' thread on average, and left p99 at 3.3 ms. Sixteen took two thirds, and their clients three cores. The lanes' threads then waited for a core nearly
as long as they ran. That wait, and the pages, counted as load, so the period rose from 0 to 3 ms. The profile showed no encrypting of pages between peers,
since each node had a replica of every group. Links that carry pages in a larger cluster were not measured.

| sixteen journals | payers' p99 in ms, in each second of the attack | quiet seconds |
|---|---|---|
| First design: steps between turns, in a quarter of the lane's time (on disk) | 8 to 21 | 1.6 |
| The same, with the clients on three cores of their own | 9 to 11 | 1.6 |
| The same, with the auditors' and the store's reading threads at `SCHED_IDLE` | 10 to 16 | 2.4 |
| That, and slices of 0.3 ms for the payers' threads | 7 to 31 | 1.6 |
| Second design, 100,000 rows a second (on disk, while others wrote to it) | 2.8 to 4.5 | 4.2 and 6.2 |
| **Second design, 100,000 rows a second** | 1.1 to 1.3 | 1.2 |
| Second design, 200,000 rows a second | 1.2 to 1.6, and up to 2.3 with other settings of the steps | 1.1 to 2.9 |

Priorities were set from outside the running nodes, so there is no commit. They changed nothing, and we did not go on to move the reads to a thread of low priority.

## The second design
**While a node is sent ordinary transfers, each token gets a plain rate of bulk work**, however many calls it makes. An idle node gives as much as before.

- Journals and listings get 100,000 rows a second. A journal must outrun the transfers that it lists, so the rate grows by twice theirs. No latency is measured.
- Wide transfers get 125,000 legs a second, and the widest go to a lane one by one. In a flood in batches of 40, p99 was 26 ms at a million legs a second
  (on disk), 2.6 at 250,000 in threes, 2.0 and 2.7 at 250,000 one by one, and 1.6, 1.6 and 2.1 at 125,000. Quiet seconds had 1.0 to 1.3.
- Wide reads get 250,000 wallets a second.
- None of this counts as load for [the period](batching.md), except the lane's time in wide transfers.

These rates are kept where the other limits of a token are, in front of the lanes. The simulator runs the steps of bulk reads, and none of those limits.

Two steps were also far longer than we had thought. A page of a journal decoded every transfer that it considered, and most were dropped again. And the first
old read of a memtable summarised all of it, which gave seconds with a p99 of 11 to 15 ms. It now does so in parts, and a step reads 4 wallets and not 32.

## Every attack, with the second design
Nothing was missed in any run. Memory is the largest node's peak. Every refusal was counted and logged.

| attack | p99 in ms: without, with | MiB | refused for |
|---|---|---|---|
| 8,300 silent TLS connections, while they are made | 1.3, 1.9 | 409 | `stranger_time` |
| Silent connections with 4,096 descriptors, at 30,000 transfers a second | 5.7, 5.2 | 144 | `strangers` |
| 300,000 reads a second in the future, at 5,000 transfers a second | 2.3 to 2.9 in quiet seconds, 4.2. With past reads, 4.3 | 114 | `future_reads` |
| A batch of 50 old reads of 10,000 wallets, to each node | 1.2, 1.3. In the attack's own seconds 1.5 to 1.8 | 492 | `wide_reads` |
| 16 journals over 20,000 transfers of 1,000 legs | 2.3, 2.1. On disk 3.9, with seconds of 2 to 6 before they began | 523 | nothing: they slow down |
| Unread journals and unfinished requests | 1.1, 1.5 | 166 | `long_reads`, `connection_memory`, `message_time` |
| Bursts of 8,000 ids with one hash | 7.2 with random ids, 4.5. Without bursts 1.2 to 2.1 | 128 | nothing: they no longer collide |
| `open 1-10000000000` | 1.2, 1.3 | 112 | `wallets` |
| Transfers of 1,000 legs, in batches of 180 on six streams | 5.4, 19.6. In the median second 1.2, 4.8 | 212 | `wide_transfers` |

## What it costs
With 2 million wallets and 500,000 transfers, in seconds:

| | idle, before | idle, after | beside 2,000 transfers a second, before | after |
|---|---|---|---|---|
| `audit` | 0.03 | 0.03 to 0.05 | 0.04 to 0.09 | 0.05 to 0.12 |
| `audit --balances --json` | 0.35, 0.50 | 0.39, 0.41 | 0.35, 0.40 | 2.5 |
| `journal --json` | 0.66 | 0.65, 0.74 | 0.76, 0.80 | 5.0 |

So an export beside light traffic is six times slower. The node cannot tell it from one of sixteen, which may be spread over all nodes.

## What is left
- **A flood of wide transfers in the largest batches still misses the aim**, by the last row of the table above, though that run's control was disturbed too.
  Smaller batches come close to it or meet it. A guess: a batch of 180,000 legs is decoded in one piece, on the thread that serves the other payers, before any limit sees it.
- Old wide reads that never stop, of wallets with long histories, gave 2.7 and 3.3 ms against 1.2. That was before their time was left out of the load.
  Slices of 0.1 ms and not 0.4 did not help.
- One very hot wallet's first old read still summarises its whole memtable. Statements have no rate of rows.
- A node that gets no transfers itself slows nothing down, and one that gets only a few a second does so part of the time.
