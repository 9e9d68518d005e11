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
The leader now asks about a past balance instead, which needs the same blocks and is answered from the page cache.

## Who goes first

An undecided debit waits in its wallet's queue, and the drains that exist make sure that it is decided.
An undecided credit cannot wait. Another debit may ride on a credit of the same attempt, and have a claim on this wallet, and the two would wait for each other.
So it gives way and tries again. If it starves, younger steps on that wallet give way until it has committed.

Releasing that turn when the credit is claimed would let a transfer to two capped wallets lose at each in turn. Keeping it for a fixed time would stop a busy wallet after each starved credit. So only its commit, its decline or a timeout ends it.
