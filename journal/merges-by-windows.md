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
