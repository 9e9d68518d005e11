# Merges by windows, and a start's totals

## The problem
Merges took 6 to 7% of a busy node's CPU, and one hot book's fell behind. Each row went through a tournament, and so waited for the last. Each wallet also asked all 8 to 15 inputs for its sum.
In `hot-debit` over half of the merges' samples were in the table of identities and its filter.

## The change
Every input has one leaf in memory. All rows below the lowest of those leaves' last keys are therefore at hand, and they are a *window*, of about one leaf's size.
A window is decoded a column at a time, sorted by digits, and written in flat passes. Only the wallet or hash at its edge goes through the tournament, so busy wallets' shared leaves needed no new code.
The filter is now filled from a leaf's column of hashes, and not row by row. The bytes on disk are the same.

## What it gained
These are the merge threads' ns for a transfer on three replicas, in the runs of [the screens](screens.md#what-it-gained), whose change does not touch those threads.

| | before | after |
|---|---|---|
| `hot-debit` | 458, 393, 420 | 276, 332, 296 |
| `peak` | 968, 913, 932 | 866, 865, 841 |

**We had expected half, and `peak` gained a twelfth.** Afterwards no function had over a ninth of the merges' samples. Decoding takes 12 ns a row, and copies, checksums and the kernel take a third.

## A start
A start adds up every run's totals. In a profile with 22 million transfers that was a tenth of its CPU and its largest item, and each leaf was a read of its own.
Wallets are now fetched 64 at a time, and the leaves under one parent are read side by side. Three killed nodes with 26 million transfers served again after 4.9, 4.4 and 4.7 s before, and 4.1, 4.5 and 4.3 s after.
A nearly empty cluster takes about 3 s. **A start still grows with history:** by the number of runs times the wallets that each has, and by the filters that it loads. Totals that are kept for the whole book, as the archive's base does, would end the first.

## Reads against 0.4.0
The comparison on the quiet machine failed, because 0.4.0 has no `everyday` profile. These runs were in turn on a machine with a load average of 120 to 330. They set 0.4.0's release build against an `everyday` build of `e33a6057`.
Each followed `peak` at 300,000/s for 10 s on 2 million wallets, of which 0.4.0 confirmed only about half. **So its history was smaller, and the table settles nothing within a tenth.** The figures are the commands' wall times.

| | 0.4.0 | now |
|---|---|---|
| Thousands confirmed a second beforehand | 163, 119, 161 | 284, 233, 267 |
| Up to 400,000 lines of each of two busy wallets, ms | 1,823, 1,315, 1,862 | 1,983, 2,064, 1,915 |
| 60 quiet statements, ms | 1,445, 1,488, 1,407 | 1,357, 1,424, 1,436 |
| 20 pages of the newest 1,000 lines, ms | 1,735, 1,782, 1,768 | 1,247, 1,340, 1,278 |
| Three audits of the present, ms | 123, 155, 135 | **160, 280, 164** |
| An audit of an old instant, ms | 971, 818, 965 | 618, 790, 540 |
| 3 s of the feed, in µs for each transfer at the mean rate | 2.8, 2.2, 2.1 | **2.7, 3.7, 2.7** |
| A restart, s | 4.3, 5.9, 4.5 | **7.0, 6.2, 4.8** |

Audits of the present, the feed and a restart may be over a tenth slower. That needs release builds with equal histories on a quiet machine.

## What is left
- **Checkpoints** still take 1.6 to 1.9 µs for a transfer on three replicas. No line has over a twentieth of that. Sorting is about a fifth, and the rest is mostly [cold lines](stalls-in-the-books.md#what-is-left).
  Making runs straight from the log's sections would spare followers their memtables. It was not built.
- **600 bytes is missed, and nothing was changed.** On paper, not merging identities and filters would leave 644, and cost a lookup one read for each checkpoint. Shorter hashes would save 9. The rest is ids and timestamps, which statements need.
