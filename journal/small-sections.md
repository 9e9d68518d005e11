# The commit path among many groups

## The problem
In the main job a transfer and its read cost 41 µs with 108 groups, and 29 with 36. A participant's section then has two or three rows, so its fixed work should be dear. The aim was to make the commit path's cost follow the rows.

**That aim was missed.** Only [the feed's cost](bugs/feed-waited-for-the-present.md#what-the-feed-cost-the-nodes) was cut.

## Where the time is
These are samples of one of 18 machines with 108 groups, among the 17,400 in its listed functions.

| | samples |
|---|---|
| Copying, over dozens of callers | 796 |
| Finding and posting to wallets, which goes by the rows | about 1,400 |
| A section's fixed work in the ledger: building, reading, parity, finding and fetching it | about 1,150 |
| The kernel's zeroing of pages for checkpoints | 539 |
| The check of all wallets every 40 s | 306 |

On one host, no caller of `memmove` had over 0.2% of the nodes' samples. So even a section with no fixed work would save the ledger only 7%, and less with 36 groups.

## What was tried
`d70975d3` keeps a section of up to four rows in one piece, with its bytes and its lists inside it. That spares a leader four allocations and each follower two. The ledger finds a section by a table of numbers, in place of a binary search.

| | before | after |
|---|---|---|
| `sim --load peak` with 9 nodes and 54 groups, side by side: samples in the ledger, the heap and copying, for each in code that did not change | 2.46, 2.46 | 2.39, 2.36 |
| The same ratio on six real nodes with 36 groups, in turn on a very busy machine | 1.67, 1.51 | 1.67, 1.31 |
| The meter's instructions, on three nodes | 37,937 | 38,504 |

That is about 1% of the simulator's samples, against 1.5% more instructions with full sections, so it was taken out. **Our wrong guess** was that the misses were for the second step, from a section to its bytes. `fetch_sections` kept its share, since it loads as many lines as before.
A form with only the lists and the table was written, but never measured.

## Options that were not built
| option | why not |
|---|---|
| Commits ride with the next credits | They would wait up to a period, and a third of all reads wait for a commit. |
| One watermark in place of commits | A commit has its own timestamp, which the participant needs. |
| A far leader leaves the vote to its follower | A slow or dead follower would then cost a timeout. |
| Wallet checks ride with credits | They already leave in the same turn. Their answers cannot wait for the votes, which come a round trip later. |
| Declines and resends as rows | The function that takes them has 0.2% of the samples. |
| One section for all the owners of a turn | It is the way to that 7%. It needs a column for owners and terms in the log, and a parity for each row, since each owner's commits come apart. |
