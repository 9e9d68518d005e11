# A second design for the top rate: a row lives in the log

## The problem
[Commit by the batch](commit-by-the-batch.md) made rows travel together, and gained a fifth. A transfer and its read still took 31,000 instructions in the lanes.
`peak` stopped at about 850,000 a second, one hot payer at 480,000, and a hot payee fell into seconds of overload in one run of three.

A profile at 600,000/s gave the lanes 61% of the nodes' time, the API's threads 14%, saving runs 13%, the peers' sockets 7% and the log 3%.
Within the lanes the kernel had 10%, the allocator 5%, copying 4%, and no source file more than 3.6%. The owner's two records of a transfer had 3%, but a quarter of a hot payer's lane.

## What was built
**A plain transfer that can be claimed as it arrives has no record of its own at the owner.** Its content is in its Begin, first in the draft and then in the ledger. Its attempt keeps
the caller and two numbers, in a ring beside the rest of its batch, and the table of identities keeps a hash and a sequence number. A no, a resend or a second request *unpacks* it
into the `PendingTransfer` that it would have been (`leader/packed.rs`). So there is one `begin` and one `commit`, no message or record has changed, and the models still apply.

The other steps shrink what the ledger, escrow and a participant do for a row.

## Each change's gain
`lane_cost --groups 18 --lanes 6 --wallets 3000000`, built without LTO, now with declines and with a hot payer's callers on another lane. Four builds shared one core of a busy machine,
once. A pair repeats to within 3%, and a busiest lane to within 10%, so most single figures are within the noise. Each is the change from the row above.

| | `peak`, 7,000 a wave | `peak`, 700 | hot payer's lane | hot payee's lane |
|---|---|---|---|---|
| A transfer lives in its Begin | −3% | −1% | −17% | +14% |
| One pass over a commit's legs for checks and sums; rings found by a mask | +1% | −2% | −1% | −5% |
| Escrow: a claim is released by its place, and an unhindered posting is ruled at a glance | 0% | +1% | −5% | −8% |
| A remote attempt in one cache line, and its vote in 16 bytes | −1% | −2% | +1% | −5% |
| Calls, questions and answers are built in place; a run of one wallet is fetched once | −2% | 0% | −4% | −14% |
| **All five, in µs** | 5.87 → 5.59 | 10.70 → 10.53 | 1.41 → 1.10 | 0.57 → 0.48 |

## Where the load goes
These changes were measured only together, on a cluster.

- **A full lane's callers go to all the idler lanes in turn.** They all went to the idlest, which then had twice the callers and a hop besides.
- **The lanes share what an unproved leader gets.** Each could start 8,192 requests for it, so 18 lanes sent a hot payee's leader more than it takes. It then refused 110,000 to 150,000 Prepares a second,
  and each refusal cost an Abort and another attempt. They now start 32,768 together. With that it refused none at 1,000,000/s, so refusals and Aborts were not put in batches.
- **A flood gets all the threads at once.** The lanes went from no thread of their own to 2, 4 and 6, with a weighing of 20 ms between. A round of 6 ms of CPU now spreads them fully.
- **More memory is kept ready.** Touching a region of 16 MiB took a busy VM 45 ms, and a flood used up the 12 MiB in reserve. It is now half of what is in use, up to 64 MiB.
- Queued requests start 32 at a time, while their messages are in the cache, and an identity is hashed once for the sieves.

Three alternating runs on a quiet machine with 32 cores, of 4 s for `peak` (8M wallets) and 3 s for the rest. The later commit also has the first design, and the work on [bulk writes](bulk-budget.md).

| | `b8292828` | `d9164034` |
|---|---|---|
| `peak`, 900,000/s: p99, ms | missed requests, 84, 124 | 44, 26, 24 |
| `peak`, 1,200,000/s: thousands confirmed a second | 827, 818, 876, with over 2M missed | 1,092, 1,129, 1,129, with none missed |
| Its p99, ms | | 93, 63, 70 |
| Its confirmed per core-second | 42,100, 41,300, 42,900 | 53,300, 56,400, 55,700 |
| `hot-credit`, 1,000,000/s: thousands a second; p99, ms | 537, 554, 637; missed requests | 996, 995, 995; 21, 21, 18 |
| `hot-debit`, 650,000/s: thousands a second; p99, ms | 361, 310, 319; missed requests | 613, 626, 640; 543, 160, 95 |
| `floods`: p99, ms | 220, 239, 193 | 86, 85, 80 |
| `step`: p99, ms | 11.5, 10.7, 10.9 | 10.4, 11.9, 10.4 |

On a machine short of cores, one pair of `step` gave 193 ms before these changes and 78 after.

Eight traces that can fill a window ran once in the simulator, which charges both builds alike for a row. Against `4c8d2236`, with other changes and the cap below,
their p99 rose by 2% at most (`bursts`, `renewals`), and fell by 22% for `batch-job` and 11% for `payroll` and `flash-sale`. The other traces were not run again.

## How far ahead to stamp
At the top a commit takes 15 to 20 ms, so transfers were stamped more than a period ahead, above the next batch's reads. We tried the cap of three lingers, which holds across regions, in one region too (`146e3587`).
`peak` at 1,100,000/s, one build with a switch, in two quiet rounds. In a third the host was busy, and both confirmed only 580,000 a second.

| cap | reads that moved up, thousands a second | p99, ms | per core-second |
|---|---|---|---|
| 10 lingers | 333, 355 | 52, 49 | 53,500, 53,700 |
| 3 | 152, 154 | 38, 37 | 53,100, 54,200 |

**It was taken out again.** The story `slow_commits_put_no_stamp_further_ahead` needs stamps over 20 ms ahead to set its scene, and failed. With another scene for that story it is worth bringing back.

## Profiles, and fewer lanes
Three alternating runs at 1,200,000/s, on a VM on which the same work took about 8% more CPU. The figures are thousands per core-second.

| | `peak` | `merchant` |
|---|---|---|
| The ordinary build | 49.7, 50.2, 51.8, with requests missed | 98, 84, 82 |
| `scripts/build-pgo.sh` | 56.9, 55.0, 53.7 | 100, 103, 114 |
| That, with 4 lanes and 12 groups | 58.2, 57.6, 58.6, with requests missed | |

The ordinary build does not use a profile: one in the repository would go stale with each change, and making one needs a cluster and LLVM's tools. Six lanes stay, since four carry less.

## Overload
Offered 2,400,000 a second, a cluster whose capacity was 1,030,000 confirmed 819,000, 901,000 and 772,000: 75 to 87%, where 90% is the goal. The generator then took 8.5 to 11.2 of the 32 cores
in place of 5.5, and the nodes 17 to 18.5 in place of 20.4. For each of their cores they confirmed 90 to 97% of the usual. The runs were 4 s long, so they include the seconds before the client gives up its backlog.

With 4 s of warm-up and 6 s at 2,200,000/s, `e53173a8` confirmed 889,000, 902,000 and 783,000. We did not measure that VM's capacity.

## Longer runs undo much of this
All the runs above end before the first merges. `e53173a8` then ran `peak` at 750,000/s with 40M wallets, for 120 s. No answer was wrong.

| run | requests missed, of 180M | median, ms | server cores | seconds that the CPUs waited for the host | spells with a p99 mostly over 100 ms, in seconds |
|---|---|---|---|---|---|
| 1 | 6.9M | 18 | 17.5 | 27 | 44 to 52, 79 to 96, 115 on |
| 2 | 12.2M | 34 | 17.0 | 9 | 30 to 66, 82 to 107 |
| 3 | 13.6M | 24 | 16.8 | 129 | 43 to 56, 76 to 93, 111 on |

In the two quieter runs most of the first 17 s had a p99 of 18 to 21 ms, and the time between spells 22 to 45. A core-second confirmed 39,000, against 50,000 in short runs with 8M wallets.
The spells came in the quietest run too, and at like times in two runs. **We suspect that all books merge at once, but did not trace it.** [It was the disk](sustained-rate.md).
A run took 190 to 198 s in all. So a short time limit may be why earlier runs at 1,200,000/s gave no report. Every run here gave one.

`hot-credit` at 1,000,000/s for 20 s missed nothing, but had a p99 of 46, 33 and 44 ms, where runs of 3 s had about 20.

## What the flood rule uncovered
A node that lost 5% of its packets kept its groups for good, in 4 of 10 seeds. Without the rule it did in none. Each of its stalls left a follower over 64 entries behind, so that follower said it was catching up.
A sick leader handed over only to a follower that had been fit for 2 s, and none ever was. We suppose that quicker threads only made the entries more numerous.
A leader whose answers are late now hands over to a follower that is fit at that moment. All of 12 seeds then recovered within 3 s.

## Designs that lost on paper
- **Questions and answers as columns.** Their dispatch and copying are about 1,500 instructions of 31,000, and building them in place saved most of the copying with no new frame.
- **Fixed-width columns in the log.** They would spare followers the short integers, but a record would grow from about 33 bytes to 48, and the disk is the next limit.
- **Open Prepares left in their entry's bytes.** A row would touch 1.7 cache lines in place of 2, and one stuck Prepare would pin a whole entry.
- **Escrow by prefix sums.** Ruling and claiming are under a tenth of a hot payer's 7,400 instructions a row.

## Wrong guesses
- *A follower's loop is loose.* One pass over the legs saved few instructions. A record takes about 1,200, and the machine code has little waste: three or four hashes
  for digests and sums, a dozen short integers, the checks, and two appends.
- *A claim's place spares fetching escrow's index.* Removing the wallet still reads the index, and without the hint that miss took 1.7% of the lanes. The hint is back.
- *A flood should move even a lone lane to a thread of its own.* That adds no capacity. Leaving it out also made a failing story pass, which hid the flaw above until we tried more lanes and seeds.

## What an attack found
Nothing, by reading. Every path but the commit unpacks a transfer first, and its Begin is in the draft or in the ledger at each of them.
A commit adds the same legs to the same sums and digests as before, and rings and votes are saved in the same bytes.
