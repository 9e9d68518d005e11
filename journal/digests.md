# Replicas that check themselves and each other

## The problem

Nothing checked that a replica's book was what its log made it. With the LSM store, since removed, 3 of 12 refills under load gave a
replica thousands of wrong balances. Every checksum held, since the bytes were as written, and `audit` passed, since it adds up only
the total and asks only one replica. "Never overdrawn" was decided once, by the leader that admitted a debit, and replicas then posted
with `wrapping_add`.

The aims: a posting applied twice on one replica is caught within a minute, in an idle group too, for at most 3% of the CPU on `peak`
at 120,000 transfers a second and 40 million wallets.

## What to take a digest of

| option | verdict |
|---|---|
| A chained hash of the entries | It compares what was meant to be applied. It would have passed the wrong refills. Not built. |
| A hash of all balances at one index | A group of 2.2 million wallets would stand still while it is read, or need a snapshot. And a leader's book is never at an index: it posts commits before they are logged. Not built. |
| A hash of the balances at one timestamp | Under load that is a search of history for each wallet that has moved since. Not built. |
| **A sum that is linear in each balance** | Chosen. |

Each wallet counts as its balance times an odd weight, which is a hash of its id and slot. So the ledger can keep the expected sum from the
postings alone, without reading a balance, and anyone can work it out again from the wallets as they are stored. With one sum for each
segment of 32,768 wallets, a segment is checked in one step, and postings go on between steps. No snapshot is needed, and a round of 40 s
catches any change within 40 s. With one sum for the book it could take two rounds.

This splits the question in two. *Is my book what my log makes it?* needs no peer and no vote. *Is my log the group's?* needs only the
expected sums, which are always at hand. A leader takes out what it has posted ahead of its log, which a sum allows and a chain would not.

History is a sum too, of a hash of each posting and outcome. The ledger adds to it as it posts. The store works it out from the rows
that it writes to a run, and again as it merges. So replicas whose runs are cut differently have the same digest. History that is still in
memory is not read back until its checkpoint.

## Comparing at one index

The obvious way is a log record that says "compare here". That is a synced write to every idle group every few seconds. Instead each replica
takes a digest when the log's own timestamps pass a multiple of 2 s, which is at the same entry for all, and at whatever index it has rested
for 2 s. It sends its last eight to the others.

Each replica judges only itself, and goes only if a majority of the voters have one digest that is not its own. The leader has no special word.
With one against one, both stop answering and neither is replaced. They go on replicating, because the third must catch up to decide. They
offer it no checkpoint, because a copy of one side would pass for a second opinion. That hole is not closed altogether: a copy made before
the difference is seen has the same effect.

Digests from an earlier term do not count. After a write-off the survivor may commit other entries at the same indexes, and what the lost
replicas had last said would outvote it. That was found by reading, and no seed had shown it.

## What a failed check does

A panic was the rule for the ledger's assertions. But a committed entry is replayed at every start on every replica, so one bad entry
would keep three nodes down for good, with all their other groups. Now an entry that cannot be applied quarantines its replica.

The first plan was the same for an overdraft. Then think of a leader with one balance too high in memory. It admits a debit, and the transfer
commits. Both sound followers see the overdraft and quarantine themselves, the leader is caught by its own digest, and the group has no
replica left, for ever. So a replica that sees a rule broken first checks that wallet's segment. If that is wrong, the fault is its own. If it
is right, the log holds the breach and no copy can help: the group takes no new transfers, serves reads so that someone can look, and waits for
`meridian resume`. The simulator plays exactly this story.

Postings come out of timestamp order, so it was not obvious that the limit holds after each one. It does: a debit is admitted only if it fits
with every undecided debit, a commit's record goes ahead of whatever it pays for, and a rider commits after its credits.
14,000 seeds with 76,071 rides and 457,349 comparisons raised no alarm, and an alarm now fails any seed.

## The cost

These are shares of the three nodes' CPU, by function, from `perf record` over 42 s of `peak` at 120,000/s on 40 million wallets and 18 groups.
Each column is one run.

| | before | first try | limit read only below zero, and reading ahead | segments of 32,768 |
|---|---|---|---|---|
| Posting, with its checks and sums | 1.93% | 4.69% | 3.58% | 3.18% |
| Reading the wallets | | 1.45% | 0.84% | 1.00% |
| Hashing outcomes, in the ledger and in runs | | 0.33% | 0.30% | 0.33% |
| Taking digests to compare | | 0.05% | 0.00% | 0.09% |
| **More than before** | | 4.6% | 2.8% | **2.7%** |

That includes the checks of each posting. It leaves out the hashing of postings as runs are written, which is inlined and could not be told
apart, and whatever the reading of wallets pushes out of the caches. So the aim of 3% is met, if at all, with little to spare.

The hashing was never the cost: cache misses were. Reading each wallet's overdraft limit took 38% of the time in posting, and is needed only
when a balance goes below zero. Then the segment's sum took 22%, with segments of 4,096 wallets, and 5% once they were eight times as large.

The nodes and the load generator shared four cores of a host with a load average of up to 120, so these runs say nothing about latency. Two of the three runs
with digests missed requests. In four more runs that alternated the binaries, one of the two without digests did, and neither of the two with them.

On 40 million wallets at 20,000/s, one balance was changed by 1 in a node's memory, twice. It was caught after 25 s and 36 s, and the group was
whole again 2 s and 4 s later.

A copy is checked on its lane, before it is installed. By estimate that holds the lane for 15 to 20 ms for a group of 2.2 million wallets.

## From outside

`audit --journal` checks each balance against the journal with the same idea: wallets share 2^20 weighted sums, so it takes 16 MiB at any size,
and reads everything again only to name the wallets in a sum that is not zero. On 40 million wallets and 5.7 million commits it took 10 s and 14 s, and 16 s with 11.9 million.

## A wrong guess

The first test on real processes changed one balance in a node's memory, under load, and expected every answer to be right. An audit reached
that replica before its own check did, and did not add up. That is the limit of this design: it bounds how long a replica is wrong, and does not
stop it from answering meanwhile. [promises-in-detail.md](../docs/promises-in-detail.md#when-a-replica-is-wrong) says so. The test now repeats both legs of a transfer, which no total shows.
