# What a transfer costs is cache misses

## The problem
At 700,000/s a transfer and its read took 21 µs of CPU, over half of it in the engine, and no function had more than 4%.
The two lanes with the hot wallets were only a third busier than the others, and their profile was as flat. So we did not
build a record for a wave's run of credits: each credit needs its own posting anyway, and the other sixteen lanes would gain nothing.

## How it was measured
A run of `lane_cost` differs from the next by half on a shared machine. Two builds **pinned to the same core at the same time**
repeat within 2 or 3%, and they evict each other's memory much as a node's lanes do. The figures below are such runs, with
`--groups 18 --lanes 6 --per-wave 3000 --wallets 6000000`, once each. Only those in one row can be compared.

| change | µs before | after |
|---|---|---|
| A transfer goes from the log to its book as bytes, and messages are unpacked in place and lent | 10.97 | 9.52 |
| Smaller requests and replies, and no queue at a gate that is open (`8fc9a82`) | 10.21 | 9.36 |
| What a vote or a Resolve will touch is fetched a batch at a time (`418d44f`) | 9.36 | 8.58 |
| Visitors are noted in one list, and claims are fetched ahead (`c0a41f2`) | 6.57 | 6.34 |
| The same with 384 groups | 15.87 | 14.60 |
| Boxes are used again, and lists are fetched ahead of their ends (`939ccb0`) | 6.62 | 6.30 |

Two more were measured on three real nodes at 750,000/s, three times each. The nodes took 15.5 to 16.0 cores without either.

- **Huge pages for the heap:** 15.0 to 15.1. They had lost twice before, for the stall at their first touch, so a node now touches
  32 MiB a lane when it starts. The figure is for the whole heap in huge pages, and that smaller version was not measured alone.
- **One codegen unit:** 14.9 to 15.8, for every crate. Only the engine, the store and the node have it now, to spare the build.

Fetching requests from the core that wrote them (`d069699`) and looking only at the blocked reads whose wallet changed (`e0a1a4c`)
each answer about 1 to 3% of a profile, and were not measured alone.

## The result
`scripts/bench.sh peak --wallets 40000000 --rate R --seconds 6` on a 32-core AMD EPYC VM, three alternated pairs. The later
build has all the other work of that time too, such as the second clock from a participant.

| offered/s | | `f3cd425` | `95b6cc7` |
|---|---|---|---|
| 120,000 | cores | 3.91, 4.69, 4.57 | 3.50, 2.81, 4.47 |
| | p99 ms | 9.7, 10.1, 9.8 | 9.1, 9.4, 9.3 |
| 400,000 | cores | 12.25, 9.00, 10.05 | 7.87, 8.90, 8.64 |
| | p99 ms | 18.0, 13.7, 13.9 | 13.5, 15.3, 14.0 |
| 750,000 | per core-second | 37,845, 38,568, 37,924 | 44,451, 42,881, 45,904 |
| | p99 ms | 103, 145, 104 | 22.8, 22.8, 26.7 |

Hosts differ. On another VM, with 8M wallets, `f3cd425` itself had a p99 of 23 to 30 ms at 750,000/s.

## Wrong guesses
- *It is the instructions.* A transfer and its read took 32,700 of them, and a sixth fewer saved about a tenth of the time. The
  prefetching that saved as much again adds instructions.
- *Fetch a few messages ahead of the one in hand,* so that page walks overlap with work (`ad9e5a0`, undone in `ba2ed25`). Applying took
  1.39 µs where whole batches took 1.20. A short loop overlaps its misses by itself, and a long one does not.
- *Short integers in messages.* They took at least 640 more instructions than fixed widths, and no less time that we could tell.
- *Threads suffer from moving between cores,* 400 times a second. Pinned, the nodes took 2.12 and 2.22 cores at 80,000/s against 2.19 and
  2.23, and p99 went from 9 ms to 12.
- *The samples on a copy are the copy's.* They belong to some earlier store that missed. Removing the copy only moves them to the next.

## What is left
**1,000,000/s is not reached, and capacity hardly moved.** Offered 1,050,000/s, a build with all but the last of these confirmed 835,000 to
856,000, whatever the pace, the wave or the linger, and 735,000 with 8 lanes. At 850,000/s its p99 was 102 ms. The hot lanes are then
about 90% busy and the others 65%, and the nodes and the load take 22 of the 32 virtual cores. About half the reads wait for a
Prepare, because the waves overlap. Copying the log into the page cache is 3%, and was left alone.

**The cost at 120,000/s is no steadier.** A node on hands took 1.6 times the CPU of its neighbours without. Spreading only after two busy
weighings was tried again (`6bbe41a`), now that a transfer is cheaper: 3.53, 3.60 and 3.91 cores against 4.75, 3.23 and 3.91, and at 150,000/s
3.61, 5.11 and 4.86 against 5.06, 4.70 and 4.95. That proves nothing, so it was not kept.
