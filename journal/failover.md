# A quarter of a second for a dead node

## The problem
A killed or paused node cost its callers 0.5 to 0.9 s. The aim is 250 ms, with no needless election, although a healthy thread on a busy host can be 100 ms late.

## Where the time went
We printed the simulator's counters every 10 ms round the fault, at 120,000/s on three nodes. The steps run side by side, so each had to shrink.

| step | before | now |
|---|---|---|
| Followers miss the leader | 400 ms without a word of that group | 130 ms without any frame from its lane, or 210 ms under a light load |
| A split vote | seldom, with 120 ms between candidates | 25 ms between them, and of two that stand one gives way |
| The successor waits out the lease | up to 450 ms | up to 150 ms |
| Election, first commit, and taking up open attempts | a few milliseconds | the same |
| Fronts find the successor, and another witness | at once, and after 3 to 25 ms | the same |
| Prepares are sent again | hasty ones were refused as too old: 7,000 aborts in one run | they are taken if the participant's clock is near its own proof of the past, which leaves 3,000 |
| The client leaves a paused node | 340 ms | 130 ms |
| The backlog is worked off | | 60 to 80 ms more for the unluckiest |

## The options
`meridian sim --load peak --rate 120000 --nodes 3 --seconds 1 --warmup 0.7 --sick 0,1,3,process=killed`, and `=paused`. The first row is from a longer run.

| design | killed | paused |
|---|---|---|
| Before | 617 ms | 748 ms |
| A busy group sends a heartbeat every 50 ms, so it is missed after 160 ms. The client waits as long. | 245 ms | 304 ms |
| **Each frame of a steady stream promises the next within 20 ms.** This row has the last three steps above too. | 189 ms | 212 ms |

The promise is one flag. A stream that ends costs one more frame for at least sixteen, and an idle cluster sends nothing new. We did not use a closed connection as a hint.
A paused node gives none and must meet the same aim, and the lease would still have to run out.

The price is more leases, 2,600 in 9 s against 800. A strong read also waits for a commit if its group has had no read for 150 ms, where that was 450.
With `meridian sim --large --nodes 75 --groups 250 --rate 15000` an idle node sends 73 frames a second, as before, and a loaded one 20,650 against 20,241. The longest wait after
a crash there is 770 ms against 1,020. Those loaded figures were [mostly of lookups](bugs/large-run-of-lookups.md).

## Real processes
`scripts/bench.sh kill --rate 120000 --wallets 2000000 --seconds 9`, and `pause`, on 9 cores of a shared VM that was busy with other work. Nothing was missed.

| lanes of each node | killed: the longest wait of each run | paused |
|---|---|---|
| One, which is the default on 9 cores, before the change | 888 ms | |
| One | 188 and 3,726 ms | 233 and 1,492 ms |
| One, with the data in memory | 2,210 ms | 1,827, 2,490 and 3,093 ms |
| Three (`--seconds 6 -- --lanes 3`) | 255 and 296 ms | 234 and 276 ms |

We first blamed the shared disk for the waits of seconds, and the runs in memory showed that to be wrong. Sampling the threads found the cause. On that busy host a healthy node's one lane
took 50 to 80% of a core, and after the fault one survivor's stayed at about 90% and fell behind. With three lanes there is room,
and the aim is missed by up to 46 ms in three runs of four. It has not been measured on a quiet host.

## No needless elections
`sim/tests/failover.rs` runs an hour in which, each second, one node stops for up to 100 ms or all stop for up to 300 ms. No group changes its leader. That needs a follower to leave its own
stalls out of the leader's silence. Three real nodes at 120,000/s had no pre-vote in 100 s, nor in 30 s at 400,000/s, which was far more than they could carry.

## Across regions the aim is missed
The aim is 430 ms with round trips of 60 ms. The longest wait is 570 ms at 120,000/s, and 502 ms at 30,000/s, where the first design had 714 ms. The silence takes 160 ms with
the last frame's crossing. Pre-vote, vote and first commit take three round trips. News of the leader and the resent request take one, and its commit and answer one and a half.

A second design announced the leader as soon as it was elected, so that requests travelled during its first commit. At 30,000/s the worst second's p99 fell from 457 to about 420 ms, but the longest wait
was 508 ms. It is commit `f709346`, and was reverted.

## A design that is built and not kept
Commit `1a1663b` holds a further design for failover and for [cut links](cut-links.md), with its tests and its own journal entries. The next commit reverts it.
Lanes count their frames, so a loss shows at once. A busy link is late after 100 to 150 ms, and a closed connection hints at an election. A new leader announces itself
at once, and the lease across regions is 250 ms. Survivors share a dead node's groups, and a copy falls back to a follower.

| simulated: the longest wait for a transfer | without it | with it |
|---|---|---|
| One cut link of 3 nodes, at 30,000/s | 658 ms | 162 ms |
| A ring of 6 nodes in three regions, at 3,000/s | 1,292 ms | 1,034 ms |
| 3 nodes at 120,000/s, killed and paused | 197 and 209 ms | 180 and 224 ms |
| 6 nodes in three regions at 30,000/s, killed and paused | 503 and 506 ms | 400 and 530 ms |
| 66 nodes at 20,000/s, killed and paused | 641 and 777 ms | 100 and 252 ms |

**Why it is not kept.** `a_few_starved_payers_do_not_block_the_merchants_reads` in `sim/tests/overload.rs` wants 90% of the reads served. It fails with the design, and by less without it.
The test starves nodes by the byte, so the size of a frame's header counts, and the design adds three bytes to it. To show that, we charged less for everything that passes a starved core.
The test's own seed is the first.

| build | reads served in % |
|---|---|
| Without the design: a header of 69 bytes | 89, 92, 89 |
| With it: 72 bytes | 87, 89, 85, 86, 84 |
| With it, and 3 bytes less charged | 91, 91, 90, 89, 87 |
| With it, and 8 bytes less charged | 94, 94, 94, 94, 94 |

We first suspected the early resends, the quicker detours and the shorter lease. Taking each out changed the share by a point at most. Refusing all work at half the delay gave 87 to 90.
The next step is a header that is 8 bytes shorter, and then to undo the revert. The design passed 300 seeds, the client's tests, the cluster's `links::` and `faults::`, and the simulator's
other tests of overload, failover, cut links, sick nodes, handovers and paused leaders. Its longer patience with a link that has stalled cannot go: two tests of lost packets fail without it.

**A lost leader that was no election.** On an earlier base, `a_starved_cluster_carries…` counted 67 tenures for 66 groups. We took that for a needless election, but the trace showed none.
Two nodes fell sick 3.5 s after the overload had ended, and handed their groups on. Each still remembered stalls of about 220 ms on both its links, while its peers already told of none.
The test passes on the present base, but by our reading the rule still allows that. The commit therefore also excuses the windows in which a lane's peers were late too. With that the earlier base
lost no leader, and the tests of sick nodes passed. The other runs above were made without it.
