# Caps, and limits on debits

**The problem.** An app that was built on the ledger enforced a daily limit with extra legs in a made-up currency, which took a wallet for each customer and day. It could not enforce a cap at all.
A limit must hold under races, no decline may come from contention, and wallets without limits must pay nothing.

## The rule

Both limits bound a sum, and the undecided claims leave that sum within a range. So they are judged as funds are: a step is claimed if the worst ending is within the limit, and declined if the best is beyond it.
`models/limits.pml` came first. One of its planted mistakes was not obvious: an undecided capture moves money from held to debited, which seems to leave the sum alone. But it may commit so early that it has left a short window, so no decline may count held money beside it.

Held money counts against the limit, and a capture passes it. Otherwise a card that was authorised could be declined days later.

## Where the window comes from

| option | what became of it |
|---|---|
| A counter for each hour or day | Not exact, and "24 hours" would mean up to 25. |
| A tally for each debit of a limited wallet | Not built. Any window would be two seeks, and no archive could matter. But all three replicas would ask about each debit of every wallet as they post it, and restores and digests would depend on the order of posting. |
| A list of the window's debits at the leader | Not built. A wallet with 10,000 debits a second has 864 million in a day. |
| **The wallet's own postings, read by its leader** | Chosen. Nothing new is logged or saved, so copies, backups and restores needed no change, and debits from before the limit count. |

A wallet with under 32 postings in its window is read whole for each debit. A busier one gets two running sums, which take in only postings that can no longer change: those below its oldest claim.
Every debit that is ruled on is also added to an upper bound, and while that is within the limit the leader reads only after 256 debits or 100 ms. No hook in posting or releasing was needed, so no path can forget one.

The price is that a new leader reads a busy wallet's whole window before its first debit, and that a window which reaches archived postings needs the object store.

**A wrong guess:** that the book's paging of statements would keep the lane off the disk. It counts any page that reaches a file as missing, so nearly every first debit would have gone round once more.
The leader now asks about a past balance instead, which the store can try from the page cache.

**A second one:** that a statement needs the same blocks as that balance. A quiet wallet's own payments are saved without their names, so a statement also reads each one's decision, and checkpoints are written past the cache.
The lane waited for those reads. Every test passed, and only the measurement below showed it. `Book::debits` now reads the amounts alone.

## Who goes first

An undecided debit waits in its wallet's queue, and the drains that exist make sure that it is decided.
An undecided credit cannot wait. Another debit may ride on a credit of the same attempt, and have a claim on this wallet, and the two would wait for each other.
So it gives way and tries again. If it starves, younger steps on that wallet give way until it has committed.

Releasing that turn when the credit is claimed would let a transfer to two capped wallets lose at each in turn. Keeping it for a fixed time would stop a busy wallet after each starved credit. So only its commit, its decline or a timeout ends it.

## A debit that was never decided

A search that played steady streams of each kind against each kind of waiter found 52 of 520 cases in which a debit stayed undecided for as long as the stream ran. No answer was wrong. There were two causes, and reading the code for those showed a third.

1. While any capture or privileged debit was undecided, no held money counted towards a decline. Now only as much is left out as those could take.
2. A draw that a drain had put off came back with the drain's own age, as the wallet's debits do, and then passed the waiter. That was so before there were limits, for final captures of a part. Draws now keep their own age.
3. No drain put off a capture that frees nothing, although its money counts twice while it is undecided. So a debit of just what was left could wait for good.

The model could find none of these, since it leaves out who goes first. `operations/starving.rs` has them.
A debit that comes within the undecided privileged debits of its limit still waits for those, since nothing may put off a chargeback.

## Measured

Single runs of 3 s, of an `everyday` build with three nodes and the load on nine cores of a busy host. All 100,000 wallets have the limit, and none reaches it. So trust only the large differences.

| at 50,000 a second, p50 in ms | no limit | a cap | a limit on debits, by statements | the same, by amounts alone |
|---|--:|--:|--:|--:|
| `uniform`, first and second run | 12 | 11 | 172 and 604 | 28 and 83 |
| `hot-debit` | 7 to 9 | 7 to 9 | 14 | 9 to 13 |

A credit within a cap stays in its section. Each debit of a wallet with a limit is unpacked, and one such wallet paid 60,000 to 109,000 a second when 150,000 were offered.
After a restart, the first debit of a wallet with 1.4 million postings in its window took 8.9 s by statements, and 1.4 s by amounts. Most of that is its rests between turns.
The cost to wallets without limits is one comparison, and was not measured apart.
