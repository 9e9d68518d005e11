# Memory as a budget

**The problem.** Only wallets were counted against a node's memory, so [valid requests could end it](bugs/memory-was-not-counted.md), and end it again at every start.
Two things can grow: what every replica keeps for good, and history that no checkpoint has saved yet. They need different remedies, since a replica can wait with the second and never with the first.

## What stays

| option | why, or why not |
|---|---|
| **Each group has a share of its smallest node, and its leader rejects beyond that.** | Chosen. Wallets already worked so. It holds for a node that is down, and needs no new record or message. |
| Nodes tell when they are short, as they do of their disks. | One wallet's holds could use a whole node. But a node that is down tells nothing, and then catches up with more than it can keep. |
| Holds are read from disk when they are needed. | Every debit asks what is held, so that is a redesign of the path of a payment. |

The price is that a group cannot borrow. With 4 GiB and 18 groups, one wallet can have about 1.4 million open holds.

Holds get three quarters of what wallets leave, and a twenty-fourth comes on top of the wallets' share. So the documented number of wallets stands, and a payer can keep no wallet from being opened or frozen.
The leader counts what each Prepare under way will add (`Promised`), and a new leader rebuilds that from the open ones. At first all bytes under way were taken for reservations, which needed no state. But near the limit of wallets one payer's plain transfers then had every hold, and a third of the freezes, refused.

Expired holds used to be swept only by new ones, so a full group would have stayed full. Each lane now looks at 4,096 in a tick.

## What is not saved yet

Counting the memtable is enough while leaders pace the work. It is not enough for a replay or a follower that catches up: 1 MB of log is up to 22 MB of postings, and applies faster than it is saved.
The old brake refused appends at eight times the limit, and only beside a slow checkpoint. It did nothing about entries that were in the log already.

So Raft got a switch that hands out no committed entries. It is on while the lane is over its share, for replicas that do not serve as leader. They refuse appends too, or those would pile up unapplied.
Leaders stop at three quarters of the share, so followers of the same size seldom pause.

**A wrong first idea** was to let history use whatever wallets and holds do not. But the memtables' pool never gives memory back, and holds live on the heap. So their peaks add up, and the shares must be fixed.

## Measured

Three nodes of 1 GiB, with one lane each, in the dev profile:

| load | 0.5.0 | now |
|---|---|---|
| Holds of 64 legs on a million wallets | All nodes end at 96,000. | Refused from 55,000 on, at 500 MiB. |
| A start on 367,000 payouts of 64 legs that 0.5.0 had taken, at 1,300 MiB | | 413 MiB at most. |
| A start on 103,000 such holds that 0.5.0 had taken | | 719 MiB at most. |

With every share filled in turn (7 million wallets, holds, terms, keys and payouts, on four lanes, beside reads and a node that caught up), nodes reached 800 MiB, and 592 after a restart.
With no limit, payouts of 1,000 legs took a node of four lanes to 488 MiB by its eighth checkpoint. 0.5.0 passed 4 GiB before its first.

## Callers

Three roles' floods and 16,384 connections can take 2.5 GiB, which a node that is full of wallets lacks. It then died.

| option | why, or why not |
|---|---|
| A fixed share of that size | It would halve the documented wallets of a small node. |
| Callers get what the ledger's counted shares leave | A full node would refuse ordinary callers while its history and log were nearly empty, and copies and caches are not counted. |
| **Callers borrow, and give back when the process's own use passes a mark** | Chosen. The heap's thread already looks every 20 ms, so a payment's path is unchanged. |

The allocator keeps what closed connections free, so use does not fall. Only a new height closes connections, or a node would stay at its smallest share for good.
In `a_flood_of_callers_fits…` a node of 448 MiB took 412, and 479 without this. The test's first form had 640 MiB, and passed either way.

## What is left

- **A limit on data** (`ulimit -d`) counts addresses, which the allocator takes in large steps. The node goes by those there, but can be too late: it outlasted one flood at 512 MiB, and none at 448 or 576. A control group counts what is used.
- **Open Prepares are bounded by their bytes in the log,** at 32 MiB a group. If that many were all of narrow postings and committed together, they would pass the share of history until the next checkpoint.
- **The archive's caches,** of 192 MiB, are not in the budget.
- **A copied book is loaded beside the one that it replaces.** Up to three groups' wallets are then in memory twice, which matters only if a node has very few groups.
