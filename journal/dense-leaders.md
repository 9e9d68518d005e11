# Leaders that wait less for memory

## The problem
[Sections](sections.md) cut a leader's instructions, and its CPU [hardly fell](what-the-columns-gained.md). A profile of `peak` at 600,000/s, by source line and through inlined calls, showed why.
The leaders' own code had 12.4% of the samples, and over half of those were on a few loads:

| load | share of all CPU |
|---|---|
| A released claim, and its neighbours in the wallet's linked list | 1.4% |
| Its wallet's entry in the table of claims | 0.9% |
| A new claim's place, from a linked free list | 0.8% |
| Taking a committed row's identity out of a hash table | 0.5% |
| The section's own bytes, for their parity at each vote and commit | about 0.8% |

A transfer meets its leaders in four turns, milliseconds apart, and the cache is cold at each. Payees in the owner's own group were not fetched ahead at all. With three groups that made `Wallets::find` 3% by itself.

## What was built
- **The table of claims has a word for each wallet,** where it had 32 bytes. A wallet's only claim is released without being read. A busy wallet has an array of claims, with its sums and its oldest stamp in one line.
- **A row is forgotten by its sequence number** (`coordinator/packed.rs`). Its cell in the table of identities is never cleared. A later row takes the cell once that number is out of use.
- **A committing row needs none of its section's bytes.** Its slots and the places of its claims are in a list beside it. A participant's leader keeps no copy of the section at all.
- **The owner takes 128 rows through three passes:** it reads them, fetches all that they need, and rules on them.
- **Blocked wallets are looked at only when a claim has ended,** and not after every entry.
- **A hold's steps are plain claims.** Before, one hold made the merchant's wallet contended for as long as it stayed busy.
- **Slices and their answers are columns.** An answer took 26 bytes for each wallet.

## Gains
Two builds ran at the same time on a machine with a load of over 100, so only the figures of one row can be compared. Each is one run, in µs for a transfer and its read.

| change | what was summed | before | after |
|---|---|---|---|
| The first four, on real nodes at 120,000/s | the leaders' functions, by `perf` | 1.34 | 0.97 |
| | looking up wallets and identities | 0.88 | 0.76 |
| All, with [short rows](short-rows.md) and the book's lookups by the batch, in `meter --native` | the leaders' functions | 2.09 | 1.18 |
| | all CPU | 12.07 | 10.75 |
| Loads in place of long bursts of prefetches, against the same start in another pair | the leaders' functions | 2.03 | 1.13 |
| Slices as columns, with short rows | bytes between nodes | 211 | 203 |

By function in the second pair, releasing claims went from 0.51 to 0.22, committing own rows from 0.12 to 0.05, and slices from 0.19 to 0.09.

## Options
| option | verdict |
|---|---|
| Keep the linked lists, and fetch each claim's neighbours ahead | Not built. It is three or four lines for a posting at each end, where a lone claim now takes one and a half. |
| The lone claim inside a 64-byte entry | Not built. Every read probes that table, and it would be eight times the size. Closing a gap would move whole lines. |
| One claim for a wallet's run of rows in a section | Not built. Contention and settled reads need each claim, and would have to search the sections. |
| Load each row's state, both of its lines, before votes, commits and follow-ups | Built and dropped. The leaders' functions took the same time, within 3%. |

## What stands in the way
The leaders' functions do not include the book's lookups, which take another 0.66 µs in that pair. Both are now flat: no instruction has over 3% of the leaders' samples, and the top ones are first touches of a turn.

`hot-debit` puts every row through one lane. At 600,000/s on nine busy cores, the leader's own functions took about a quarter of that lane, and the runs' filters took 26%.
A new identity costs a miss for each run of its book, and a hot book has up to 15 runs before its first merge. So the rate fell from 620,000/s to 410,000/s in eight seconds.

## Wrong guesses
- *A pass may prefetch hundreds of lines.* This processor drops prefetches beyond about 24. The passes now load them instead.
- *A transfer sends 360 bytes.* That counted the opening of 40 million wallets. It sends about 210, and three quarters of those are the log's entries.
