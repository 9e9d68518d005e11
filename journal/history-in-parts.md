# History that merges do not write again

## The problem
By the meter, a transfer and its read took 58,000 instructions on three nodes, and the books about 16,000 of those. A transfer wrote 272 bytes to runs, and each level of merges wrote nearly all of that again.
The aims were 600 bytes in all with two levels, and no read of history slower by over a tenth.

The plan was to keep the log's sections as history, and to merge only indexes that point into them. Its prototype wrote 78 bytes for each level. It had no reads.

## The options

Only the last was built. The other figures are on paper, for three replicas of `peak`.

| option | new history | each level | what it does to reads |
|---|---|---|---|
| Sorted runs, as before | 272 | about 250 | |
| Sections unchanged, with indexes by wallet and id | about 300 | 80 | Each line of a statement is a read of its own: 1.5 µs for 0.1 from the page cache, and a request for each line from the archive. |
| Checkpoints as they are, and a merged index of which have each wallet | 272 | 60 | A quiet wallet's line takes two or three searches where it took half of one. |
| **Checkpoints as they are. Merges pass on the leaves that are already in order** | 272 | about 120 | The same tables, so nearly nothing. |

A section has each amount twice, in its content and in its postings, and packs by the byte. So it is larger than the rows that it would replace.
A merge is what puts a quiet wallet's credits side by side. No design that skips it can keep that wallet's statement as quick, so the two aims conflict. We kept the reads.

## Parts
Decisions are sorted by time, so consecutive runs hardly overlap. The same holds for the postings of one wallet. A checkpoint writes each leaf of decisions, and each leaf that has only one wallet, to a second file, its *part*.
A merge writes new inner blocks that point to those leaves, and reads none of them unless another input has rows among theirs. It still rewrites quiet wallets' postings, totals, identities and the filter.

- A posting holds the sum of the wallet's later ones, which a merge changes. The parent has a copy of the leaf's last row, so a reader adds the difference.
- A pointer to such a leaf has the leaf's digest and a bound on its first row. So a merge still checks that the digests add up, though only the scrub reads those leaves again.
- A part is an entry of the manifest, like a stub. Copies, scrubs and quarantine needed almost no change, and a copy now keeps its parts when its source merges.
- A run of an earlier release is a run without parts. It needs no decoder, and its first merge gives it one.
- At 128 parts, a merge copies them into one. That is the third level, so those bytes are written twice in all.

A leaf that a merge had to open stays in its part as waste. That is the share of a checkpoint's time during which postings arrive late: milliseconds in seconds, unless the cluster is overloaded.

## What each change gains

Instructions for a transfer and its read, by `scripts/meter`. Its standard run has no merges.

| change | instructions | gain |
|---|---|---|
| Before | 58,000 | |
| Blocks are filled by column, and each width has its own loop. Rows are sorted by digits, a decision is parsed once, and the filter is made from memory | 54,920 | 3,080 |
| A posting and a decision do less: fixed fields, parities in registers, and no look for a new edition | 53,770 | 1,150 |
| Parts | the same | |
| XXH3 of a row's words in line, and direct prefetches | 52,830 | 930 |

The first row is two commits that were measured together. By function, packing fell from 2,670 to about 1,400, and the rest is the passes.

Parts gain only where there are merges. These runs have 2 million wallets and `--unsaved-kib 4096`, so their checkpoints are about a twentieth of a real node's. One run each.

| for a transfer | before | after |
|---|---|---|
| Bytes to the books, over 640,000 transfers | 377 | 316 |
| The same over 4 million | 585 | 413 |
| Of those, merges, if checkpoints take 272 | 313 | 141 |
| Instructions beyond the standard run's, over 640,000. They include the cost of more wallets | 4,940 | 2,750 |

So a merge writes 45% of what it did. With `uniform` traffic it would be about 65%, since no wallet is busy.

## Reads

`measure --no-log --follower --wallets 1000000 --groups 1 --lanes 1 --rate 400000 --seconds 7` makes one merge of eight checkpoints, and then reads from the page cache.
The two builds ran side by side, three times, at a load average of 200. These are the thread's CPU times in µs, and the noise is about a fifth.

| | before | after |
|---|---|---|
| The store's CPU for a posting | 0.51, 0.49, 0.53 | 0.38, 0.38, 0.44 |
| A balance long ago | 9.8, 9.9, 10.9 | 12.3, 10.5, 8.7 |
| A lookup | 11.1, 12.4, 12.0 | 14.1, 13.4, 9.7 |
| A quiet payer's statement | 42, 38, 38 | 48, 38, 41 |
| 1,000 lines of the busiest wallet | 124, 115, 111 | 153, 118, 143 |
| 1,000 lines of a wallet that just fills leaves | 84, 81, 94 | 119, 93, 82 |
| 1,000 rows of the journal | 260, 295, 353 | 335, 283, 243 |
| An audit, for each wallet | 1.9, 0.77, 0.86 | 0.91, 0.64, 0.55 |

Under callgrind, which has no noise but misses the kernel, none of these reads takes more instructions than before. A balance long ago takes 33% fewer, a lookup 12%, a quiet statement 21%, and the long statements and the journal 2 to 7%.

The larger pointers give a tree a third fewer children to a block, and this one another level. So a block is now opened without visiting its rows.
A restart makes the same 1,030 reads. It took 4 to 7 s in four of eight runs of the new build, and otherwise at most 1.2 s in either. We put that down to other writers on the disk: it did not recur under `strace`.

Reads from a cold disk and from the archive were not measured. A page of a busy wallet's statement can now need a read for each checkpoint that it spans, where one read ahead served it.

## Wrong guesses
- *Sorting by digits would make sorting negligible.* Timestamps come in clumps that tie in their top 22 bits, and comparing within those is still about 450 instructions.
- *The library's hash is inlined for a fixed length.* It was in one caller. With a second it became a call through memory, which ate a fifth of the first step's gain.
- *`prefetch` is one instruction.* It first asks a thread-local whether hints are being gathered.

## What is left
- **600 bytes is missed.** With two levels a transfer writes about 510 to runs, and its log comes on top. The second option would save 80 of that, and the third 120.
- A checkpoint still takes about 2,000 instructions for a transfer on each replica. A third of that is hashes which the format fixes: the digests, SipHash of the id, and three checksums of every byte.
- A transfer's hash takes 10 bytes at every level, and 4 of them are its exact timestamp.
