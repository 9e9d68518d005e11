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

## Options
| option | verdict |
|---|---|
| Sorted runs that are merged as they grow | Not built. Followers would still pay for order, and a capture would search a dozen runs. |
| Holds and captures in sections | Not built first, since the profile gave the leaders' single path less than the tallies. |
