# Sections: the log and the leaders work by the block

## The problem
A profile of the lanes at 3,000 transfers a wave (`lane_cost`, 12 groups, callgrind) gave 38,000 instructions for a transfer and its read. About 25,000 were the commit protocol's:
10,400 to apply the log on three replicas, 9,500 in the leaders' handlers, 2,000 to follow up entries, and the rest for prefetching and for spelling Prepares, votes and commits.
No line was dear. Each stage built, found and freed something for every row: an `Attempt`, a `RemoteAttempt`, and a `Prepared` on each of six replicas.
[Tuning that](rows-in-the-log.md) had been tried. A prototype that kept blocks from the socket to the disk took 5,700 instructions in all.

## What was built
A *section* is up to 256 plain transfers as columns (`model/src/section.rs`). The owner's leader makes one from a turn's batches, each other group gets its credits in one message, and both log a section.

**No rule of the protocol has changed.** A section is a short spelling of a run of Prepares with consecutive numbers and stamps. Votes and commits still name rows, as three columns.
So `commit.pml` and `batch.pml` apply as they are, and a follower's vote, a late copy and an inquiry need no new case.

**A leader and a ledger unpack a row independently.** A checkpoint and a digest show every open Prepare by itself, so the checkpoint's format is the same, and replicas agree however each keeps its rows.
An odd row comes again as the message that it would have been. So the pass makes no verdict, and paging, declines and rejections have one implementation.
`models/sections.pml` checks a wallet that becomes contended meanwhile, and catches ten planted mistakes. The simulator unpacks at random, and `sim/tests/commit/sections.rs` replays traces through both paths.

## Each change's gain
Instructions for a `peak` transfer and its read, by `scripts/meter`, from the API's bytes to the API's bytes. It repeats to 0.02%. Nothing here was timed.

| change | before | after | gain |
|---|---|---|---|
| Sections in the log and at the leaders, fed by a stand-in for the front's batches | 48,414 | 43,839 | 9.4% |
| The [front's own sections](slices.md#transfers), plain claims as sums, posting in passes, and a cheaper hash, together | 43,839 | 40,204 | 8.3% |
| Plain loops in those passes, and no second look at a wallet that is posted to. The same build brought the book's faster checkpoints | 40,204 | 34,039 | 15.3% |

The last two rows were one build each, so their parts are only estimates from the profile by function. Escrow took about 500 fewer instructions, and the hash 125.
Over both rows, posting with the book's appends went from 9,300 to about 7,500, and part of that is the book's own gain. Most of the last row is the checkpoints'.
The log's half and the leaders' half were not measured apart. A leader that logs sections and unpacks them all does today's work and more, so that half was never a state worth landing.

| short runs of the second build, against the front's sections with a leader that unpacks all | before | after |
|---|---|---|
| `cards`, where 22% of the transfers are handled singly | 45,338 | 39,263 |
| `peak` at 5,000/s, where a section has one row | 457,483 | 467,799 |
| Bytes to the logs there | 769 | 830 |

Short runs of the last build, against the code before any of this work: `hot-debit` took 16,051 instructions for 28,779, and `cards` 37,309 for 62,003, with 229 simulated cache misses for 319.
A reference of 24 bytes adds 8%. **The goal was a third of the 57,994 that `peak` began with. All the steps so far have reached 59%.**

**A section of one row costs 2% more than a record did.** Its six columns each have a width and a base. Logging a short section as single records would undo that, and the ledger allows it.

## Options
| option | verdict |
|---|---|
| Each row's claim in escrow as it was: alone in the table, or among a contended wallet's | Built first, in "commit: rule, log, vote and commit by section". Any wallet with two open claims was contended, and the payers are skewed. Replaced by two sums and a linked list. |
| Only sums for a wallet, with no claim for a row | Not built. A read needs the wallet's oldest open stamp, and a busy wallet always has one. Its reads would unpack every section, which is the cliff to avoid. |
| One vote and one commit for a whole section | Not built. It would save about 170 instructions, by estimate. A row would wait for groups that it does not touch, or else each message would need exceptions. |
| Rows of short integers in place of columns | Not built. A leader commits rows in the order of their votes, so it needs any row at once. |
| Legs as columns too | Not built. Books and digests take a transfer's content as bytes, so followers would have to spell it again. As bytes, a reference rides along unread. |
| Keep a section open across messages | Not built. Any read or record in between would end it. Batches wait for the end of the turn instead. |
| The book keeps a section's bytes as its history | Not built. Rows commit at different times, a participant's section has 10 to 20 of them, and the book's own rows are smaller. |

## Wrong guesses
- *With sections the commit protocol takes about 4,000 instructions.* It takes about three times that. Posting alone is over 6,000 on three replicas, and a section spares none of it:
  two digests and a sum for each leg, a digest for each decision, the check of its legs, and the book's appends.
- *A column is read in four instructions.* In a loop that also posts, its start, width, mask and base do not stay in registers, and a value takes about twelve.
- *Iterators cost nothing.* `flat_map` and `try_for_each` over a row's postings were not inlined in the meter's build, and took 1,000 instructions.

## What is left
- **Declines** are 5% of `peak`, and go singly. A hasty one does so twice, with a trip to a witness between.
- **Holds, captures and refunds** go singly, and no longer have their votes and commits prefetched.
- **Digests** could be worked out for a column at a time, but their definition is on disk.
- The owner's pass takes 1,300 instructions a row besides its calls to the book.

## What the tests of faults showed
No wrong answer, in 800 seeds and in the stories of commit, contention and failover. Two stories of timing changed their verdicts, and neither is mended.
- **A node that loses 2% of its packets kept its groups for 6 s in the story's own seed, where 5 are allowed** (`a_node_whose_links_stall_in_turn_costs_little_after_five_seconds`).
  Twelve seeds took 2 to 6 s, and only that one was over. Six seeds before sections took 2 to 4 s. A node falls sick only after stalls on two occasions, which come at random, so this may be chance. That has not been shown.
- The one run that showed [the long wait after a kill](bugs/kill-under-a-heavy-load.md) now keeps the promise. Others do not, so its test tries a pause and a kill of each node.
