# Sums of debits, and a budget for each turn

**The problem.** A leader found a limited wallet's spending by reading every posting in the window ([wallet-limits.md](wallet-limits.md)). After 10 million credits a debit waited 11 s, and again after each change of leader.
With hundreds of debits waiting, one turn read the whole window, the leader was deposed, and its successor did the same. In the archive each try fetched one chunk.

A run already had each wallet's net sum above any posting. A limit needs the gross sum of the debits, which can pass 64 bits.

## Where the sums go

| option | what became of it |
|---|---|
| Two more columns in each row of postings | Not built. Every posting of every wallet would pay for them in bytes and in packing, and a merge can rebase only one column of a leaf that it does not rewrite. |
| A table with a mark for every thousandth posting | Not built. Inputs overlap in time, so a merge would have to seek in all of them for each mark. |
| A tally for each debit of a limited wallet | Not built. Debits from before the limit count too. |
| **Sums in the rows that point to leaves** | Chosen. A leaf has up to 288 postings, and its parent's row grows by about 10 bytes. A merge passes a leaf's own sum on without reading it. |

A sum is then the difference of two prefixes of the table, each from one seek and part of one leaf. Writing costs one addition for each posting.
The summaries of a memtable's busy wallets got the same sum. They are made only when somebody reads.

**The archive.** Two seeks in each stub would be hundreds of fetches for a long window. So the base has each wallet's debits over all archived runs, as it has their totals, and each stub's object keeps the table as it was then.
Whole stubs take one fetch however many they are, and the stub in which the window begins takes a few more. The price is a second table in each object of totals, with a row for each wallet that has ever paid.

## Runs from before format 29

They stay as they are. A merge adds the sums, for which it reads their shared leaves once. Until then a lane scans at most 2,048 of their rows at a time.
For more, another thread goes through the wallet's rows once and leaves a mark in memory at every 2,048th. Later reads start from the nearest mark.

**A wrong guess:** that the thread could just keep its answer, as it does for an audit. The window's start moves on while the debit rests. At 400,000 postings a second the next question is too long for a lane again after 10 ms, so the debit would never get through. We saw that on paper, before it ran.

## The leader

It still keeps two running sums and an upper bound for each wallet, since a whole window takes two seeks in each run. They are now kept for quiet wallets too, up to 8,192 in a group, and are forgotten by generations instead of by a search.

## The budget

Listing for a write-off had a budget for each tick, and sums of debits had one for each debit. Now `Turn::budget` serves both, and the search for a forgotten attempt too. Requests may take three quarters of it, so that a flood of them stops no repair.
A debit that finds it spent passes by its wallet's upper bound, or else steps aside for a round.

The simulator does not trust the engine's count. It counts the rows that books return and the blocks that the store reads, and its seeds with an even number of nodes have a budget of four seeks.

**Not under the budget:** work in proportion to a turn's inputs, such as a capture's tallies or a read of balances. The first read of a busy wallet's past also summarises a whole memtable, which is charged but not split.
