# Fewer bytes for a transfer

## The problem
Each replica kept 125 bytes for a transfer of `uniform`, and wrote 350 to 390. The aims were 80 and 250. Near the top rate the disk
[held up the log's syncs](main-job.md#why-it-collapses-and-the-bad-seconds), most of all when every book merged at once.

## Where they went
`scripts/bench.sh bytes --wallets 40000000 --rate R --seconds S`, on 9 cores of a shared VM, with 17 to 19 million transfers. One run each, at 300,000 a second for 65 s and then twice at 250,000 for 75 s.

| bytes for a transfer, on each replica | before | runs repacked | with longer brackets and shorter records |
|---|---|---|---|
| kept | 125.1 | 81.6 | 79.0 |
| written to runs, merges included | 237 | 156 | 149 |
| written to the log | 89 | 89 | 84 |
| the two together | 326 | 245 | 233 |
| besides, by the kernel's count: zeros and the rest of each sync's last page | 82 | 88 | 88 |

The disk was shared with other work. The first run missed 11% of its transfers and the last 10%, and the bytes are for those that were confirmed. What is kept includes the 40 million wallets'
openings, as far as they were saved during the run, at about a byte each now.

**The zeros** are written once in a node's life, ahead of the log, until its folder has its full size of 1.6 to 2.7 GB. Without them syncs are longer. From the folders' sizes
they were about 67 of the 88. **The rest of the last page** is up to 4 KiB for each sync, so about 20 bytes here and more at lower rates. We changed neither.
Counting them, 250 is missed. It is also missed once history reaches the next level of merges, since each level writes a run's bytes again.

A run, by table. The old figures are worked out from the format, and the new are measured on one checkpoint of 80,000 transfers.

| table | before | now | what changed |
|---|---|---|---|
| postings | 60 | 34.4 | The payer's posting has no identity. Columns are packed by the bit. |
| decisions | 44 | 28.1 | The owner was there twice, and so was the amount. The attempt is two columns, and the verdict a bit. |
| identities | 13 | 6.7 | 48 bits of hash in place of 64, and a bracket of about 32 decisions in place of a timestamp. |
| totals | 6 | 5.6 | |
| the filter | 2.7 | 2.7 | |

Of the 77.5 that are left, 32 are the random id, once in the payer's book and once in the payee's. Ids that rise with time pack smaller.

The log, by its format, has about 45 bytes of Begin, 39 of Prepare and 8 of Commits. It too has the id twice. A record that follows one like it now says so in its first byte.
The Begin still has the owner and the amount twice, because its content passes to the book as it is, and spelling it again would be work on the lanes.

## Options for the id, on paper
- **No identity in any posting**, and a table of all events by time. It is about 72 bytes, and merges need not rewrite the events, which would end most of their writing.
  But every line of a statement would be a read of its own, and a run would be several files, which copies, scrubs and quarantine would all have to learn. It is the next step if writes must fall by much more.
- **The decision inside its owner's posting.** The same size as what we built, but a journal would need a seek for each transfer.
- **A general compressor.** Random ids defeat it, and a seek would have to unpack a block.
- **Nameless postings**, which we built: only the owner's, and only for a wallet with at most four postings in the checkpoint. So a busy wallet's statement reads what it did before.
  A quiet one's takes a seek for each payment that it made, which it will need anyway once lines carry their references.

The ledger's digest is unchanged, and covers the names. A run records what its names add to it, so a merge can still check every row without looking them up.

## What it costs
`measure --no-log --follower --wallets 6666666 --groups 4 --lanes 2 --rate 1000000 --seconds 6 --uniform`, release builds, alternated, with the runs in the page cache.

| | before | after |
|---|---|---|
| a balance long ago | 14.5, 11.5 µs | 10.5, 11.5 µs |
| an audit, for each wallet | 0.93, 0.82 µs | 1.1, 1.0 µs |
| a lookup | 7.1, 5.7 µs | 6.6, 7.0 µs |
| a quiet payer's statement | 41, 33 µs | 43, 48 µs |
| 1,000 rows of the journal | 240, 248 µs | 262, 277 µs |
| the store's CPU for a posting | 288, 309, 344, 447 ns | 352, 362, 368, 405 ns |

**So the store's own CPU rose**, by about 40 ns a posting at the median. That is a quarter of a microsecond for a transfer on three replicas, where the whole takes 16 or more. Packing by the bit
is about twice as dear as packing by the byte. The first version was 90 ns dearer. Sorting by dealing into buckets, in place of a radix sort, won part of that back.
We did not measure statements from a cold disk, where each nameless line is a read.

## Books that merged at once
All books fill at the same pace and merged at their eighth checkpoint. Now a book's first merge at each level takes 8 to 15 runs, by its group's number, and the later ones 8.
That spreads merges over the whole of their period for good, with no timer, and writes nothing extra. A first merge of *fewer* runs would spread them as well, but rewrites young
histories sooner. Slowing merges to the pace of checkpoints would leave every book with more runs for new transfers to ask. We built neither.

A test shows that books which fill together now merge one at a time. **We have not shown that this lifts the sustained rate.** One pair of runs of `peak` at 500,000 a second for 42 s, on 18 cores of a very busy VM,
missed 1.8 million requests before these changes, all in its last seconds, and 11.4 million after them. The second missed from its first second on, before any merge, and the two builds differ in other ways too. That is unexplained.
In four runs of `uniform` at 300,000 a second for 7 s just afterwards, the same new build missed none, and the old one missed 216,000, from its first second on. Two less optimised builds with these changes missed 680,000 and 825,000.

## Wrong guesses
- *Fewer bytes to checksum, copy and write will pay for the packing.* Those were a small part of a checkpoint. Sorting and cache misses are most of it.
- *The names' digest is cheapest beside the decisions.* It needed the posting's slot, and that one cache miss was the dearest line of a checkpoint.
- *A bracket should never have more than 64 decisions.* Stamps come in waves, nanoseconds apart, so one burst would make all the brackets of a run tiny, and dear to write. They now go by the average.
