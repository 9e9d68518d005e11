# A billion wallets

## The problem
Eighteen nodes in three regions opened 2M wallets a second, and the aim is 17M. Each node then has 170M. The load generators' histories come to over 10 GB, on several hosts.
All figures here are single runs on 4 cores of a VM whose load average was over 100, in a build without LTO.

## Opening was waiting, not working
The client had four calls of 131,072 wallets under way, and across regions a call takes about half a second. With nine calls, three nodes 60 ms apart reopened 45M wallets at 2.3 to 3.0M a second.
It now has six calls for each node there. A leader bounds the wallets of its pending openings and not just their number, since with 108 groups each opening is small.

| 170M wallets on each of three nodes, in one region | |
|---|---|
| Opening | 72 s, with 54 core-seconds on each node. No node called itself sick. |
| Memory | 7.6 GiB, or 48 bytes a wallet |
| Disk | 1.4 GiB of log, which is recycled, and 156 MiB of runs |
| An audit | 1.4 s |
| A restart of all three | 22 s |
| Opening them again; listing every balance | 24 s; 44 s |

A third of the CPU is the kernel's first touch of memory. A backup of 45M wallets took 52 MiB.

**Ranges that cost nothing until a wallet is touched** were the first idea, and we did not build them. A wallet's group is a hash of its number, so no group can count or number its part of a range without going through all of it.
Rows that are made on demand would also put one more cache miss before every posting. And the memory fits: a quarter of such a node's.

## The generator
- **The start.** After `--open-only` the ledger counted as used, so part 0 opened and listed every wallet again. Now it compares the audit's fingerprint with that of untouched wallets.
- **The last reads** had 1,000 wallets each. They asked every group, and met the limit on wide reads. Now each has 16 wallets of one group.
- **A used ledger** is still listed whole, which for a billion would take over four minutes. A scan of only the wallets that have moved would need a new field in the API.

## Checking histories where they are
| option | why not |
|---|---|
| Copy all to one host | About 24 GB of memory, and one thread replays it all. |
| Reduce each to a few sums | A read on one host depends on the postings of all the others up to its timestamp, so no small summary will do. |
| Send every host all the others' transfers | As many bytes as copying, and each host replays everything. |
| **Share out the wallets** | Chosen. |

Part I judges the wallets whose number is I modulo N. That is also how regions are assigned, so a generator keeps most of its lines. Excerpts of `peak` were 9% of a history, and 25% for the merchant's region. In one region they were 48 to 58%.
An excerpt is an ordinary history, and the same checker reads it. Holds and their settlements go to every part, since a void names no wallet. So do all of a trace's writes, since its parts may share identities.

## Found on the way
With one node in each region, every page of an audit waits for a witness in another region, although a local replica serves it. An audit of 45M wallets then took 10 s, and a listing ran at 150,000 wallets a second. This is not mended.

## What an attack found
Every wallet is judged by one part, with all its postings. But the manual admitted only one of three gaps. A transfer that is left `unknown` can show in one share and not in another.
And two requests of different parts may meet in no check, so their order is not compared although they share a clock.

A trace's lookups were also counted by every part, so `bench-merge` would have called such a run unchecked. That is mended.
