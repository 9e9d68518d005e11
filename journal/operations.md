# Holds, refunds, terms and deadlines as one kind of step

## The problem
A card product needs holds, captures, refunds, freezes and deadlines, across shards. A commit's timestamp is the highest of its Prepares' stamps,
so another shard can lift a capture past its expiry, or a debit past a freeze. And commit was being batched: a path through it for each feature would have had to be batched five times.

## What was chosen
[The design](../docs/design.md#holds-refunds-and-terms) has the rules, and [`tally.rs`](../crates/protocol/src/ports/tally.rs) the tables. Four choices keep them small.

- **A planned operation's legs are exactly its postings,** zero for a hold, a void or a change of terms. So strong reads, the sums that groups compare, the search after a write-off and the audit needed no change.
  The price is a statement line of zero for each.
- **A plan has absolute amounts.** The original's group knows what is left, so a wallet needs no state for each hold, and a decision alone says all that it changed. A restore relies on that.
- **All new state is sums under keys.** A leader posts ahead of its log and in another order than its followers, and sums do not care. A hold is filed under its expiry, so expiry is no event at all.
- **Draws take turns, and are turned away rather than queued.** So two captures cannot wait for each other.

What the pure rules had left to whoever serves them, and where it went:

| need | how |
|---|---|
| All prepared no longer means committed. A rider's final stamp counts. | `Transfer::outcome_at`, in the one place where opener and successor conclude. The search after a write-off reads postings, and infers nothing. |
| A waiting freeze or chargeback holds back later steps. | Younger steps yield while it is queued (`escrow/operations.rs`). |
| A chargeback waits for riders. | It counts debits in full, not less what they have drawn. |
| Past declines respect past terms and holds. | A wallet's low balances are forgotten when such a step commits, and are not used while a void is undecided. |
| No rider draws on what a void would free. | A release is counted, but is no credit. |
| Nobody captures a hold into their own wallet. | A token must be allowed to debit the hold's owner, whom the hold's placer chooses. So no token reaches the engine. |

One more was found while writing it. A rider drew only its own amount, since no wallet could be beyond its limit. After a chargeback it would have spent a credit that only paid off the debt. Such a wallet has no riders.

## Options that lost
- **A hold as an open Prepare.** It pins the safe time for weeks.
- **The hold's state on each wallet alone.** A void and a capture could each win on a different wallet, and nobody would know what "all that is left" is.
- **Escrow on what is left,** so that several refunds of one transfer run at once. Taking turns gives the same outcomes.
- **A check of the bound at each wallet.** The wallet does not know the other stamps (`BOUND_IS_CHECKED_AT_THE_WALLET`).
- **Open holds in the checkpoint's state.** All ten million would be written with every checkpoint.
- **Held money as postings to a second slot.** Each debit would have needed a read of the past.
- **New fields on gRPC's `Transfer`.** A node of the last release ignores them, and would post a transfer past its deadline.
- **The reason inside `Verdict::Declined`.** It is neater, but breaks every Rust caller that matches on a verdict.
- **An absolute expiry only.** `hold --expires 10s` would have other content on each try.
- **Currency codes of eight bytes.** They would change the runs' layout and the digests. Five letters fit in the three bytes that are stored.
- **A draw always has its original's owner** (`bdce9b17`). That needs no message, and is still the default. But a shop could not keep its refunds among its own ids.
  Another owner now costs a question to the original's group and one retry by the front. `models/draws.pml` holds in 962 states and catches three planted faults. It was written with the code, not before it.

## What it costs
Three alternated runs on a 32-core VM with 40M wallets, `4654d256` against `61a9a41c`, before commit was batched. The host was shared, and four of the six runs waited 73 to 363 s for its CPUs.

| | before | after |
|---|---|---|
| `peak` at 600,000/s, confirmed per core-second | 42,776; 30,907 (4.5M missed); 36,232 | 42,017; 40,102; 45,377 |
| `peak` at 120,000/s | 25,613; 18,723; 31,466 | 25,656; 19,375; 32,486 |
| `cards` at 120,000/s for 50 s with 10M holds open, p99 in ms | | 490 (13 missed); 20.5; 17.6 |
| its cores | | 9.3; 8.4; 7.3 |
| restart of all nodes afterwards, in s | | 13.6; 10.6; 10.1 |

No loss to `peak` shows, but the noise is well above 5%. The bad run of `cards` is the one that waited longest. Placing the 10M holds took 28 to 35 s.
In a local run of the first index, 2M holds added 300 MB to each node, memtables included, and 380 MB to its books.

That index searched a B-tree for every debit of a wallet with a hold, which was 3.5% of the profile of `cards`. Each wallet's sum now says until when it is true. That change was not measured alone.

## What the checks found
`models/holds.pml` holds in 7,001 and 16,529 states, and catches ten planted faults.

The pure rules first had a protocol of their own, with votes, raced in `crates/money/tests/rules` (`a3a3bd00`). There a capture without legs was once declined for good because a partial one was undecided. Taking turns removes that case.
The engine did not use those votes, so they and their races were deleted. Their examples are now `sim/tests/commit/operations/features.rs`, and the seeds race the engine itself against the history checker's rules.
A second oracle (`5550456b`) was written at the same time as that one, ran 13 seeds, and was dropped.

Nine rules were then removed from the engine in turn. The scripted simulations missed five: the draw and the claims that a successor inherits, an undecided void, the forgetting of low balances, and riding beside a chargeback.
Each was given a story, and all five removals now fail. But that of the low balances fails only in `full_batches.rs`: its own story does not reach the past decline.
A tenth removal, of counting riders in full for a chargeback, was not run.

A reader found that a capture without legs, with an owner in another group, could be declined on an old plan: for a frozen wallet that no longer had a part in it. Such a capture must have its hold's owner.

The seeds found two faults:

- **4112.** A capture without legs paid the one payee of two that had anything left, where the rule is that the caller must say. The planner had drifted from the rule when it was rewritten.
- **63003442.** A privileged debit that fitted, but queued behind an older one, was declined for funds at a past timestamp.

## What an attack found
**A capture without legs, whose owner was in another group, could be declined for good on an outdated plan.** A partial capture took all of one held wallet, which was then frozen.
The owner's group declined the rest for that wallet, before the hold's group had checked the plan again. `draws.pml` has no declines, and a scripted simulation showed it. Such a capture now keeps its hold's owner.

The deleted test of malformed operations had no replacement, and is back. These held on real processes: holds of the largest amounts, an expiry of one nanosecond, a capture and a void whose owner is closed,
a capture of one currency and then the rest, and deadlines in the past and at the end of time. By reading, so did a capture that is posted after its expired reservation has left memory.

## Limits, and what is left
- An exchange can be refunded or captured in one currency alone, since each leg has its own tally.
- A page of open holds passes over settled ones until they would have expired.
- A start reads every change of terms that was ever made. Merges could drop those that are superseded from that scan.
- Expired holds leave memory only when later holds are placed on nearby wallets.
- A hold takes about 190 bytes on each replica's disk, most of it the operation in Borsh. Backups pin that spelling.
- The Go and Python clients give a capture or void no owner of its own.

## What `peak` has lost

[The last comparison](performance-before-0.5.0.md) with 0.1.0, at `b14e3500`, shows no loss of CPU: +1% for each core at 120,000/s, and +11% at 600,000/s, by the medians.
At 120,000/s a transfer's median is 6% longer, and its p99 was higher in all three pairs. Much else has changed since 0.1.0, and the cause was not traced.

That host was busy, so its figures are worse than these, which they replaced in the manual. They are from earlier builds, on quieter hosts, with runs of 10, 12 and 3 s.

| case | figure | 0.1.0 | present |
|---|---|---|---|
| `peak`, 120,000/s | transfers' median | 6.1, 6.2, 6.3 | 6.1, 6.2, 6.0 |
| | their p99 | 10.6, 9.7, 9.8 | 10.2, 10.6, 10.3 |
| | reads' median | 7.0, 7.2, 7.3 | 7.1, 7.2, 6.9 |
| | their p99 | 12.4, 11.6, 11.7 | 11.9, 12.4, 12.2 |
| | server cores | 4.6, 5.9, 5.9 | 4.1, 5.1, 4.0 |
| | confirmed per core-second | 24,800, 19,300, 19,400 | 27,600, 22,200, 28,600 |
| `peak`, 600,000/s | transfers' median | 13.1, 16.5, 13.6 | 16.0, 13.0, 12.7 |
| | their p99 | 19.6, **86.9**, **29.6** | **35.5**, 20.2, 17.9 |
| | reads' median | 14.8, 19.2, 15.4 | 18.3, 14.8, 14.3 |
| | their p99 | 23.7, 101, 33.0 | 42.8, 24.7, 20.3 |
| | server cores | 12.8, 16.5, 14.0 | 15.6, 12.6, 11.7 |
| | confirmed per core-second | 44,400, 34,500, 40,600 | 36,600, 45,200, 48,500 |
| `hot-debit`, 400,000/s | confirmed a second | 365,000, 289,000, 339,000 | 385,000, 398,000, 399,000 |
| | missed | **87,986**, **320,386**, 0 | 0, 0, 0 |
| | median | 82, 90, 69 | 18.5, 14.8, 7.7 |
| | p99 | a miss, a miss, **850** | **223**, 24.4, 17.6 |
| | confirmed per core-second | 92,300, 70,900, 88,600 | 88,000, 88,900, 96,300 |

Light loads and many groups ran with `--seconds 2 --warmup 1`, and not in turn with 0.1.0. Cores are the three nodes'.

| case | median | p99 | cores |
|---|---|---|---|
| `callers --callers 1 --wallets 200000` | 1.19, 1.07, 1.20 | 2.4, 2.2, 2.6 | 1.5, 1.5, 1.5 |
| `peak --rate 5000 --wallets 200000` | 1.70, 1.52, 1.59 | 3.7, 2.9, 3.3 | 4.0, 4.0, 3.9 |
| `peak --rate 120000 --wallets 4000000 -- --groups 2000` | 14.2, 13.6, 14.3 | 21.1, 18.9, 20.6 | 13.9, 13.0, 13.8 |

## The run of `cards` that took 490 ms

It did not come back in [three runs](performance-before-0.5.0.md#holds) of 30 s at `e53173a8`, where no measured second had a p99 above 26 ms. The bad run was 50 s long, so a later stall is not ruled out.
A profile of three groups of the same size, for 60 s, showed no function that kept a lane for 10 ms. It would not show a wait for the disk.
