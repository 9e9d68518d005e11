# Where a lane's time goes

`cargo run --release -p meridian-store --example lane_cost` runs three engines with real books on one thread.
A transfer and its read cost 8 to 11 µs there, on all three replicas together, and 14 µs with 24 groups and 40M
wallets. The machine was shared and those runs differ by 30%, so the changes below were judged by profiles and
by whole-cluster runs on an idle 32-core VM.

## Cache misses, not instructions
With 40M wallets, looking one up was 12% of a node's samples: two misses, one after the other. Messages are now
taken 32 at a time and prefetched in two steps, and it is 1 to 3%, with about 3% more in the prefetching. Together
with sweeping less often and thin LTO, `peak` at 120,000/s went from 8.75 cores and p99 16.6 ms to 7.35 and 9.1
(one pair of runs, `f261100` and `ba75645`).

Log records name a wallet by its *slot*, its number in the order of opening, so followers never look one up.

Hash tables of work under way kept the size of their worst burst, so that a few hundred entries were spread over
megabytes. They now shrink. Open Prepares left the hash table altogether: they are numbered in log order and lie
in a ring, which also gives the settled timestamp and the watermark without a scan. The harness could not tell
that change from noise. The cluster went from saturating at 300,000 to 340,000/s to keeping up at 450,000/s, but
the paces changed between those runs too.

## The allocator
A one-second spike of 20 to 45 ms at p99 came back at the same moment of every run. We blamed merges, then log
rotation, then the host. Timing each turn showed one lane on each node spending 25 to 40 ms of CPU with no page
fault and no more input than usual. mimalloc returns freed memory to the kernel on whichever thread next frees
something. With that turned off, the next run at 120,000/s had p99.9 of 9 ms, against 31 to 42 in the three
before. Spikes remain at 300,000/s and above, and we have not found their cause. A thread of its own now
[gives freed memory back](bugs/peaks-that-added-up.md) when a node grows.

The same timing showed turns of 8 to 10 ms with exactly one page fault: the first touch of a huge page in a VM.
The heap now has small pages. Three alternated pairs of runs were within the noise on cores and p99, so this
rests on the trace alone.

## Lanes and paces
`peak`, 10M wallets, single 6 s runs, as cores and transfer p99 in ms:

| lanes, groups | 120,000/s | 300,000/s | 450,000/s |
|---|---|---|---|
| 2, 12 | 6.0, 6.9 | 8.4, 17 | saturated near 365,000 |
| 3, 18 | 7.7, 7.7 | 11.0, 53 | 13.3, 128 |
| **4, 24** | 7.7, 6.6 | 11.1, 10 | 13.5, 20 |
| 6, 18 | 7.9, 5.9 | 12.8, 13 | 16.9, 15 |

Fewer lanes are cheaper and more go further. Four stays the default on 32 cores. Those runs had paces of 350, 150
and 400 µs for lanes, peers and clients. With 3 lanes, 350, 300 and 600 took 5.95 cores for p99 7.8 ms, so the
defaults became 350, 250 and 500, which supersedes [threads-and-pacing.md](threads-and-pacing.md).

## What limits it
One lane. The leader of the fee wallet's or the merchant's group handles a leg of 20 to 30% of all transfers, on
top of its share of the rest. With no hot wallet and no reads, `uniform` confirmed 841,000/s. To go further on
`peak`, credits to one wallet would have to be prepared many to a record, or hot groups given lanes of their own.

## A returning node
Reading the log from disk for a follower that had been away took whole turns of its leaders' lanes: p99 was 198 ms
for a second. It is now read in 32 KiB pieces, at a small multiple of the rate at which the log grows, unless the
group needs that follower for its majority. That left 39 to 45 ms for a second or two.
