# Tallies that are only appended

## The problem
`cards` was no cheaper after sections, and we blamed the leaders, where holds and captures go singly. A profile said otherwise. The dearest function was `Tallies::add`, with 4.0% of all CPU.
Searches in B-trees and the index of held money had another 6%, and their nodes a good part of the allocator's 5%.

A hold adds three tallies and a capture up to seven, on each of three replicas. Each went into a B-tree with keys of 48 bytes, which is several misses at each of five levels.
Every new hold also searched two more trees, to sweep four old reservations from each.

## What was built
- **A memtable appends its tallies** (`store/src/memory/tallies.rs`), and its checkpoint sorts them on its own thread. A follower does nothing else.
- **A leader hashes the rows that captures read,** by their original or their hold. One with 16 rows or more is read as below.
- **Any other read puts the rows of its kind in order,** from where the last one stopped. So a lane may wait some milliseconds for the first audit in a memtable.
- **Sixteen new holds share a sweep** of 64 reservations.
- **The owner's pass asks what is held of all its wallets in one loop,** so that their misses overlap.

## Gains
`meter --native --workload cards --rate 100000`, with two builds side by side on a busy machine. Each row is one pair of runs, in µs for an operation and its two reads.

| change | what was summed | before | after |
|---|---|---|---|
| Appending, hashing and shared sweeps | tallies and B-trees | 3.08 | 1.18 |
| Those, with [the leaders' changes](dense-leaders.md) | all CPU | 27.7 | 23.4 |
| The loop over what is held | `unspendable` | 0.59 | 0.42 |

What is left is flat. The index of held money takes about 0.8 µs to write. Each replica decodes an operation's plan three times as it posts it, which makes a fifth of the allocator's time.

## Options
| option | verdict |
|---|---|
| Sorted runs that are merged as they grow | Not built. Followers would still pay for order, and a capture would search a dozen runs. |
| Holds and captures in sections | Not built. The leaders' functions took 1.7 µs in `cards` and 1.2 in `peak`, so it could save little there. Most of what an operation costs is in its decoding and its tallies, on every replica. |
