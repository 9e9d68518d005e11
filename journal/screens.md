# One filter for a whole book

## The problem
Every new transfer must be shown to be in no run. With random ids it asked each run's sieve, at about 25 ns each, and a busy book has 10 to 30 runs.
In a profile of `hot-debit` at 1,000,000/s, 10 s into the run, that was 17% of the hot lane and its largest item. One look in a thousand also led to a lookup of 10 µs.

In [an aged ledger](aged-ledger.md) the same design wasted memory. A sieve has 21, 11, 5.3 or 2.7 bits for an id and nothing between, and each run's mistakes add to the union's.

## The options

| option | looks for an id | verdict |
|---|---|---|
| Make the union again whenever looks have cost as much | grows with the root of history | It also writes 2.7 bytes for every old id each time. On paper. |
| One filter for each level, extended at checkpoints | 2 to 4 | Mistakes still add up. On paper. |
| The lane adds each id to one filter, whose line it has just read | 1 | It moves a hash and a store to the scarcest thread. On paper. |
| **A background thread adds each new run to one filter, while the lane reads it** | 1, and 2 for a moment | Built. |

## The screen
A *screen* is a sieve of any size, for all of a book's runs. It is in memory only, so no format changed.

- **It is extended in place.** Its words are atomic, bits are only ever set, and each word keeps its parity at every moment. The next edition says how many decisions it stands for.
  If the budget halves it meanwhile, the extension does not count and is made again.
- **Debt decides who has one,** as it does for unions. A look at a second sieve is a debt. So followers and rising ids never make a screen, and a new leader starts on one within a few thousand transfers.
- **It is made again** from the runs' tables of identities when it errs over 1% and a new one would err 30% less. With memory to spare that is each time that the book has grown three- or fourfold.
- **It stands before the runs' sieves, and not beside them.** So the two kinds of mistake multiply. Its hash has other bits than theirs for that.
- **Screens get five sixths of the budget,** shared by their books' sizes. A union no longer has a sieve.

Two changes on the lane came with it:

- A row that the screen lets through used to leave its section and wait for a search, even if the filter's line was in the page cache. The lane now reads cached lines itself. After a miss it leaves the next 64 to searches.
- Each turn polled every waiting search. It now stops after 256 that have not ended.

## What it gained
A quiet machine of 32 cores ran `everyday` builds of `4d755ec1` and of the first version, in turn, three times. The later build also had [windows in its merges](merges-by-windows.md). No answer was wrong.

| | before | after |
|---|---|---|
| `hot-debit` at 1,000,000/s for 20 s: thousands confirmed a second | 780, 776, 751 | 903, 949, 949 |
| `peak` at 900,000/s for 26 s: the lanes' ns for a transfer | 8,629, 8,171, 8,390 | 7,760, 7,828, 7,552 |
| The same: the screens' own thread | | 36, 35, 40 |
| The same: p99, ms | 157, 28, 47 | 31, 28, 25 |
| That ledger with 8 MiB for filters and no page cache, at 300,000/s: reads for a transfer | 0.155, 0.171, 0.156 | 0.084, 0.085, 0.084 |
| The same: seconds after the restart with a p99 over 1 s | 3, 3, 3 | 2, 2, 2 |

Sieves fell from 17% of the hot lane to 4%. With a warm page cache and 19 reads for 100 transfers, 0.2 of those transfers left their sections, where all 19 did.

## Wrong guesses
- *A new leader should make its screen first, and its union later.* Between the two, each id that gets through still asks a dozen runs, which is about one read for every transfer. One pass now makes both.
- *A read should count for the screen as it does for the union.* At four reads for a search, a book then waited most of a second before it began.
- *A union's own reads are no debt, since the next would be the same.* A test waited in vain for a second union. They are also the only sign that a union is damaged, so they count a little.

The one pass, and searches that start a read as each ends, came after those runs. They were not timed alone.

## Against the disk
`fio` made 93,000 to 133,000 random reads a second on the shared machine, with 64 to 256 under way. On the quiet one, a ledger of 9 million ids had no memory for filters and was dropped from the page cache 30 times a second.
It carried `uniform` at 150,000/s for 8 s with nothing missed and a p99 of 108 ms, while the disk made 99,000 reads a second. That is 74% of the best figure, in one run. The load was not raised until it failed, so **80% was not shown.**

All five clients make UUIDv7 ids. A test shows that rising ids make no screen and read no filter, even with no memory for one.

## What is left
- **`hot-debit` at 1,000,000/s was still missed,** by 5 to 10%, in `everyday` builds. The hot lane is full. Checking ids is 14% of it, and over half of that is the memtables' indexes.
- **A new leader of an aged book** must read 10 bytes for each id before it is quick, which grows with history. Only a screen that followers keep or that is saved would end that, at three times the memory or with a new file.
- **A repeat or a lookup** in an aged book still reads the runs' filters one after another.
- **One very high id** makes later rising ids reach its run, so a ledger that mixes the two kinds pays as for random ones.
- **No run of 120 s** was made with these changes. At 1,500,000/s the log and checkpoints alone would write about 750 MB/s, and this disk passes about 450 MiB/s [during its slow spells](sustained-rate.md#what-the-spells-were).
