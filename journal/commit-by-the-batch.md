# Commit by the batch

## The problem
A transfer and its read made nine messages, and passed through three hash tables of boxes at the leaders. A sketch of the bare data path
needs 0.65 µs for that bookkeeping, and the lanes took 13. One hot wallet was limited by its leader's lane, to 330,000 debits or 600,000 credits a second.

A profile of `a3a3bd00` at 200,000/s (2 lanes, 6 groups, a busy machine) gave 23.6 µs for a transfer and its read:

| | µs |
|---|---|
| Coordinator and participant, with their tables and prefetching | 2.2 |
| The ledger on three replicas | 2.1 |
| Wallets and memtable | 1.6 |
| Encoding and handing on messages | 1.4 |
| The front | 1.3 |
| Escrow and reads | 1.1 |
| Copying, allocating and the rest of the lanes | 3.3 |
| The API's threads, and saving runs | 4.1 |
| The kernel | 6.5 |

## What was chosen
**A row is still an attempt of its own, and a batch is only how rows travel.** A pair of groups exchanges one message of Prepares, one of votes and one of
commits (`protocol/src/wire/batch.rs`). The owner finds a row in a ring by its serial. The participant finds it by its number in its own log, which the vote names
and the commit names again. That position is checked against the serial, and the rare messages that lack it use an index that is built when one comes.

So the log's format, recovery, write-offs and riders are as they were, and `commit.pml` and `ride.pml` still describe them. `batch.pml` adds what is new.

## Options that lost on paper
- **One attempt for the whole batch.** A transfer with a fee is in two pairs' batches, so its outcome still needs a state for each row. A rider would hold its batch open, and with it the safe time.
  Format 24's open Prepares would need a second path.
- **A bitmap of votes with one stamp.** The opener and a successor must find the same timestamp, so the stamp must be the logged one (`ONE_STAMP_FOR_THE_BATCH`). Logging one stamp for all rows
  would make them tie, and escrow names a claim by its stamp. Steps from the row before take three bytes a row, and need no such change.
- **Logging a "no".** Only the opener acts on one, and it logs an Abort first. A successor asks again, and that answer is logged (`SUCCESSOR_TRUSTS_A_NO`).

## Each change's gain
`lane_cost --groups 18 --lanes 6 --wallets 3000000` runs all three nodes' lanes on one thread. Each pair of binaries shared a core, since the machine was busy.
A pair repeats to within about 3%, and hot-credit to within 8%. The figures are changes in CPU for a transfer.

| | peak, 3,000 a wave | peak, 480 | hot-debit | hot-credit |
|---|---|---|---|---|
| Batches, and rows by position | −14% | −6% | −15% | −19% |
| Warm memory: lists of rows are reused, rings keep their size, calls are renumbered in place | −11% | −12% | −18% | −7% |
| Requests stay in their submission, strong reads wait in a plain queue, a sparser index of decisions | −4 to −6% | −2 to +1% | −3 to −7% | −3 to −12% |

Not measured alone: a Prepare's head decoded once, escrow's table of places, and columns that the API sizes before it decodes them.

## On a cluster
`scripts/bench.sh CASE --seconds 4` on a quiet machine with 32 cores, three alternating runs each. The later commit also has other changes.

| | `bdce9b17` | `634cb4bd` | Goal |
|---|---|---|---|
| `peak`, 700,000/s, 8M wallets: confirmed per core-second | 38,475, 42,964, 40,263 | 49,454, 50,316, 49,529 | 120,000 |
| Its p99, ms | 27, 20, 21 | 19, 18, 19 | |
| `hot-debit`, 600,000/s offered: confirmed/s. Both miss requests. | 322,506, 339,094, 308,379 | 469,880, 502,045, 459,361 | 1,000,000 |
| `hot-credit`, 1,000,000/s offered: confirmed/s | 619,179, 672,889, 594,080 | 996,307, 997,275, **800,357** | 1,000,000 |
| Its p99, ms | missed requests | 50, 23, **3,299** | |

With only the first row of the table above (`b5e03b06`), `peak` gave 42,754 to 44,385, and `hot-debit` 440,000 to 497,000. So the other rows did nothing for a real hot payer.

## What lost
- **Working out an identity's bits once for all sieves, and keeping hashes in the table of pending transfers** (`2d0d1095`) gained nothing in `lane_cost`, though the two were a fifth of a hot leader's profile.
  It won two pairs on a cluster, but on a machine too busy to trust.
- **Prefetching a few rows ahead** rather than 32 at a time (`b0512c4d`) cost up to 9% more, at two distances and also in the ledger alone.

## The wrong guess
*The messages and hash tables are the cost.* Removing most of them saved a seventh of the lanes' time. A transfer and its read took 34,000 instructions, of which commit had 7,000, and the time follows
the cache lines that a row touches. The sketch does far less for each row.

## What is left
- **A hot payee near its limit is slow to recover.** In the bad run above, leaders turned away 126,000 attempts a second. On a busy machine the cause was the bound on attempts under way.
  A refusal and its Abort still travel one by one, which probably makes it worse.
- **A hot payer's lane takes 1.6 to 2 µs a row,** and no file has a tenth of that.
- **Reads are still a message for each group,** and the front keeps a call for each request.

## What an attack found
No fault. These were read and held: the short cut for rows above an owner's newest serial (against fences, parked rows and the clearing of that table), positions that are wrong or
come from a follower, a Begin and its Abort in one entry, a second leadership in one term, outboxes at a resignation, the strong read's bound by whole entries, and the largest message.

A seed's few clients seldom fill a message. So `operations/full_batches.rs` sends 600 rows at once, with holds and deadlines among them, while frames are lost, repeated and late and either leader crashes or hands over.
