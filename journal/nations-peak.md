# A nation's peak, through the loss of a region

The target is a billion wallets and 1,200,000 transfers a second on 18 machines, with the merchant's region cut off. At first 18 machines did not hold 1,000,000/s. After [the changes at the end of this page](#limits-that-bound-before-any-thread-was-full), **they held the target's rate in two runs of three.** The medians miss their target.
[scale.md](../docs/scale.md) has the present figures and the commands. Every figure here is from one run, and none was alternated with an older version.

## The question for several machines
One host of 32 cores cannot say what gives way on real ones. Its nine nodes share their cores and one disk, and its clients are no distance from any region. So we ask of nine machines of 8 cores in three regions:

1. Why do loaded nodes call themselves sick, and does that move groups?
2. What makes the median 120 ms at 600,000/s, where the simulator has 64?
3. Which thread of which node is full first, before and after the cut?
4. Does the longest wait at the cut fall as it did in the simulator?

## What an attack found
A link outside the grid counted as idle at the end that only received on it. That end hung up every 20 s, and the frames on their way were lost.
The test's network hid it, since it reported a new connection with each write. Frames that arrive now count as use.

The second rehearsal asks the same nine machines whether the mended code holds their share of the target, which is 500M wallets and 600,000/s through the cut. It also asks whether opening those wallets makes nodes sick, and whether six lanes do better than four.

Nine machines held their share with six lanes. That leaves a question for 18: does the merchant's lane, whose load doubles, then cap the cluster?

That run was swamped, so 18 machines are asked again, at the full rate, with each thread, connection and pause sampled:

5. What stalls the links for 150 to 230 ms: lost packets, congestion control, the host or a long turn?
6. Is the merchant's lane full at 1,200,000/s? Nine machines cannot carry enough to show it.
7. Where does a request wait for 4 s after the cut?

Those runs showed limits that bind before any thread is full. The next ask what each remedy gains there: wider windows, longer periods, fewer lanes and fewer handovers.
The last ask whether the target holds at its full size and length, with four lanes or six, and whether half of it holds through further faults.
One quiet machine of 32 cores is asked how long 600 processes take to start, and whether nine nodes hold 600,000/s with the default lanes. Our own was too busy to say.
The 18 are then asked whether 600 processes take 120,000/s through the cut, which one machine cannot carry.

## The runs on several machines
The VMs had 8 cores. Each generator sent 200,000/s from its own region, and those of the lost region could reach both sides. The references ran on a small host with no delay to any region. All this took 41 core-hours.

| code | nodes, lanes, groups | wallets | offered/s | missed | median ms | longest wait | cores stolen: the nodes' means; worst second |
|---|---|---|---|---|---|---|---|
| `7f796044`, merged | 9, 4, 54 | 20M | 600,000 | 145,000 | 95, and 154 from the lost region | 3.4 s | 0.1 to 1.2; 4.0 |
| the same, with CUBIC | 9, 4, 36 | 20M | 400,000 † | 112,000 | 98, and 154 | 3.2 s | 0.0 to 2.4; 5.1 |
| the same, with CUBIC | 9, 4, 108 | 6M | 400,000 † | 0 | 97, and 147 | 3.1 s | 0.3 to 1.8; 3.8 |
| `241e9fc7` | 9, 4, 36 | 500M | 600,000 | 1.1M | 115 | 6.0 s | 0.1 to 3.1; 4.2 |
| `241e9fc7` | 9, 6, 54 | 40M | 600,000 | 0 | 99 | 4.5 s | 0.1 to 1.1; 2.5 |
| `241e9fc7` | 18, 6, 108 | 1,000M | 1,000,000 † | 34M | 131 to 154, and 205 | 10 s | 0.1 to 2.1; 4.4 |

† Our mistake, three times: part 0 was not ready by the start time, and sent nothing. With a billion wallets, 22 s of notice were too few. **Give it a minute, or use `--start-at -`.**
Only the fourth and fifth runs had their histories checked together. No check found a violation.

## What was changed, and what each gained
| change | why | gain |
|---|---|---|
| A lane that hears a majority of none of its groups sets `sick`, and the Rust client takes its work back | A cut-off node answers pings, so each request lay there for a second, and a read then tried its neighbour | In the simulator, 9 nodes at 10,000/s: longest wait from 2.6 to 0.53 s. That run also had the next change. |
| Followers take turns to stand first (`Topology::succession`) | All of region 1's groups had their second replica in region 2, which then led two thirds of the cluster | Each survivor leads half as many again, where some led twice as many. Not timed alone. |
| The client connects to other regions in advance, and allows a far handshake 450 ms more | By reading: a handshake of three round trips counted as silence after 110 ms | Not separated. The lost region's client waited 3.1 to 3.2 s before, and 2.8 and 6.0 s after. |
| A mildly sick lane lends a group to another region only if it is full and the peer is not | With 30% stolen, turns are 20 ms late. Inherited groups then moved for nothing, and one such move took the p99 from 180 to 500 ms. | Not separated, and not enough: see below. |
| `init` makes 12 groups a node | Room to grow tenfold | Three nodes, 36 groups against 18, two runs each: the same CPU. The median was 4.2 ms against 3.4 at 30,000/s, and 11.5 against 9.7 at 400,000/s. So `up` keeps 6. |

## What gave way at first
- **Lanes, and not machines.** No node averaged over 4.5 of its 8 cores, and the network's tunnel took over one of those. A lane that runs half the time and has a third of that stolen is nearly full. Six lanes held where four had not, but that run also had fewer wallets and less stolen. On one host three lanes held and two did not.
- **A transfer costs about 32 µs across regions,** against 18 on three nodes in one. The profile is flat. Waking threads, first touches of memory and `Front::sweep` lead it.
- **The median.** It was about 90 ms before the cut. In the first run the stamp took 10 ms on average, since it waits for two witnesses, and the period was 6 ms. We think that the rest is the two dozen wake-ups on a transfer's way. After the cut a third of the clients are 60 ms further off.
- **Sickness has two causes.** Stolen time makes *turns* 10 to 50 ms late, on the busier nodes. That is under a round trip, so it moves no group from its home. *Stalls* of 150 to 230 ms on its links do, since they are longer than a round trip, and then for 10 to 60 s.
  On 18 machines the opening alone made 40 lanes sick and moved 42 groups, and the run made 87 more and moved 148. Loads then ranged from 10% to 150%. **We did not find what stalls:** the hosts, the tunnel or a long turn. This is the first thing to mend.
  The nodes are also placed in fixed triples, so a slow node's groups can only go to its two partners, and after the cut to one.
- **The merchant's lane** did not stand out among the threads that we sampled, but the run that could have shown it was swamped by the above. Hot groups at home are still parted only by `rebalance --watch`.
- **The backlog of the cut is taken for an overload.** New leaders serve before any queue has formed for the old ones, so admission sees no outage. A second later it refuses as `lasting`, and clients send their backlog last. We think that this makes the 4 s.
  `0d30c4ff` (with `a088b1d7` for its test) excuses queues for 2 s once a quarter of the groups have new leaders. It came too late for the seeds, so `ac26bf6d` took it out again. **It has never run under load.**

## A cold start
`scripts/nation.py cold-start`, with 2,000 groups on 32 cores:

| code | nodes | result |
|---|---|---|
| `4c8d2236`, with 720 groups on 4 busy cores | 120 | Settled in 83 s, with 114 connections a node: all pairs. |
| One new link outside the grid a second, closed after 20 idle seconds (`1af5c4ce`) | 300 | Served in 13 s and settled in 18, with 54 connections a node. |
| the same | 600 | Not settled in 75 s. |
| No first announcement by a preferred leader; rarer censuses and surveys (`2a25bc9c`) | 600 | Not settled in 90 s. The last leaders came after over a minute, with 113,000 sockets open. |
| Keys on P-256 (`8db2957f`) | 600 | Not settled in 85 s. All leaders came within 36 s, with 46,000 sockets open. |

While relays were still starting, every frame left the grid for a connection of its own. And 30% of the CPU went to signatures, because the certificate library's default curve is P-384.

What is left is the idle cost: 2.5 to 3.4% of a core for each node, so over half the machine at 600. **Idle groups do not go quiet.** A node has about 350 wake-ups and 110 frames a second. Its replicas' heartbeats are not aligned, the heap's watcher wakes 50 times a second,
and each new leader compares sums with 64 groups at once and then 8 a second. We did not see whether the 600 served before they were stopped. The script now says.

`sim --large` has 31 frames and 7.2 syncs for a transfer and its read, where it had 28 and 12. Neither is halved. Turns take no time there, so nothing batches.

## Wrong guesses
- *BBR's probing makes the tail.* CUBIC gave the same median and the same longest wait.
- *The simulator's median of 94 ms is the cut.* It was the first six seconds of the clocks, in which each stamp waits out a doubt. After that it is 64.
- *The hot wallets' leaders are full first.* In each run that we could read, it was a node from which much was stolen, or one that had been lent groups.

## Limits that bound before any thread was full
We sampled each thread's CPU, each connection and each pause of the host on 18 machines. Lanes ran 30 to 45% of the time while the cluster refused a tenth of its load. So it was short of permission more than of CPU.
Most limits had been sized for a commit of 10 ms. At 150 ms, the same rate keeps fifteen times as much under way.

These runs offered 1,200,000/s on 100M wallets for 28 or 40 s, with the cut near the middle. Only the first had its histories checked together. The three sets of VMs differed, and so did the stolen time from one run to the next, **so small differences mean nothing.**

| VMs | what changed | confirmed/s | missed | nodes' cores |
|---|---|---|---|---|
| 1 | `e9f755ac` | 840,000 | 24.7M | 42 |
| 1 | CUBIC on every machine, and from second 12 a core for each lane's thread | 934,000 | 16.6M | 47 |
| 2 | A: BBR again, with changes 1, 2 and 3 and a first form of 4 | 1,037,000 | 3.8M | 49 |
| 2 | A, with windows of 500 ms and twice the free places | 751,000 | 21.7M | 46 |
| 2 | the same, and a period of 12 ms | 964,000 | 8.6M | 48 |
| 2 | the same, and one of 24 ms | 905,000 | 12.1M | 43 |
| 2 | A, with windows of 300 ms, a period of 12 ms and no lending to other regions | 1,025,000 | 4.9M | 46 |
| 3 | B: changes 1 to 8 | 1,127,000 | 67,000 | 40 |
| 3 | B, with one batch every 12 ms and half as much rest again between turns | 1,128,000 | 0 | 32 |
| 3 | B at 1,000,000/s; one node lost 3.2 cores | 906,000 | 2.1M | 35 |
| 3 | B at 1,000,000/s, with four lanes and 72 groups | 940,000 | 0 | 32 |

| | change | how we knew | what it gained by itself |
|---|---|---|---|
| 1 | A leader counts an open Prepare once, and takes its own transfers up to 98,304 under way | `congested` rose by thousands in nearly every second | That counter stayed at zero in the eight later runs above whose counters we read. |
| 2 | Callers avoid a node only if none of its lanes leads | One sick lane sent all the node's callers to another region. Such nodes used 1 core while their peers used 4. | Not separated. |
| 3 | Generators wait 3 or 4 ms between batches to a node (`--linger-ms`) | By arithmetic, clients sent most of a node's packets | Not separated. The wait counts in the latency, and it is a change to the load, not to the nodes. |
| 4 | A node that gets over a core's work done lends to another region only if it is three times as full | Each handover cost thousands of resends, and a hot group's half a million. The peer then filled. | 0 to 31 handovers in a full run of `peak` with only the cut, where there had been 148. That includes the gain of 5. |
| 5 | No BBR between machines | See below | No sampled link was stopped under CUBIC. |
| 6 | Across regions, a sweep first looks at a request after 200 ms, and then every 50 | `Front::sweep` was 9 to 11% of a node's CPU. It looked at every request over 100 ms old every 10 ms, so slowness fed itself. | Under 1% in the next profile. |
| 7 | 131,072 reads may wait at a leader, not 32,768 | With wider windows, 300,000 to 500,000 questions a second were sent again, and that did not pass | No such lasting storm since. We inferred the cause from the code. |
| 8 | Windows aim at 400 ms across regions, not 250 | The median read took over 220 ms, so windows could hardly grow | Without 7, wider windows made it worse. |
| 9 | A period of 12 ms under a heavy load across regions, with one batch in each | 108 lanes sent 1.9M frames a second | A fifth of the CPU, for 5 to 10 ms on the median before the cut. That trial also rested longer between turns, which we left out. |
| 10 | Nodes (`0d30c4ff` again) and the Rust client take many new leaders for an outage | 1.5 s after the cut, nodes refused its backlog as `lasting`, and clients then sent it last | The longest wait went from about 6 s to between 1.2 and 2.6. The two halves were not separated. |

**The stalls were BBR.** Hardly a packet was sent again before the cut, and no host paused for more than about 80 ms. But 9 of 1,296 samples of links between regions had a window of four packets, with up to 683 KB unsent. Under CUBIC none of 432 had.
That is BBR's probe of the round trip, which lasts 200 ms. We had acquitted BBR twice by the median and the longest wait, and it shows in neither. We should have looked at the connections.

**What failed.**
- *A core for each lane's thread* moved the wait for a core to the other threads.
- *Lend only to a peer that is under half full.* Two simulated tests of sick nodes failed. A lightly loaded lane shows 75%, nearly all of it wake-ups, so its load says little about its room. The rule now applies only to a heavy load.
- *Four lanes* looked best in one short run at 1,000,000/s. The one full run with them had slower processors, so four against six is not settled.

## The full runs
These are of `52a7e510`, for 120 s on one set of Zen 4 machines. The region was cut off after 40 s and stayed away. Each row is one run, with its histories checked together.

| offered/s | confirmed/s | missed | median ms: transfers, reads | a second's p99 outside the failover, ms: median, worst | longest wait | cores stolen from a node: worst mean, worst second |
|---|---|---|---|---|---|---|
| *the target* | | 0 | 80, 80 | 200 | 1.5 s | |
| 1,200,000 | 1,137,000 | 0 | 108, 125 | 190, 253 | 1.2 s | 0.7, 3.4 |
| 1,200,000 | 1,137,000 | 0 | 105, 132 | 184, 373 | 2.5 s | 2.2, 3.8 |
| 1,200,000 | 1,137,000 | **14,220** | 105, 123 | 179, 741 | 2.6 s | 0.8, 3.6 |
| 1,100,000 | 1,043,000 | 0 | 106, 126 | 184, 766 | 3.0 s | 1.0, 4.1 |
| 1,100,000 | 1,043,000 | 0 | 106, 122 | 177, 309 | 1.6 s | 0.7, 4.1 |
| 1,100,000 ‡ | 1,037,000 | **77,232** | 112, 146 | 203, 1,663 | 3.7 s | 1.3, 5.9 |
| 600,000 of `cards` | 572,000 | **4** | 114, 137 | 201, 403 | 2.0 s | 1.4, 4.5 |
| 600,000 † | 569,000 | 0 | 99, 111 | 176, 750 | 2.5 s | 0.8, 4.0 |

† For 170 s, with a master that lies by 5 ms. The region returns after 30 s, a node then loses power, and each region restarts in turn. The cluster was whole within about 15 s of each.
‡ Its six histories were checked only one by one.

The machines were shared VMs with 8 cores of AMD Zen 4 and 32 GiB, about 2 ms apart. Their network's tunnel took about a core of each. The 60 ms were simulated, and time reached every master without them. Each node had six lanes, and TLS was on.

- **There is little to spare.** The misses at 1,200,000/s came while other guests took two to three cores from one node. On slower Zen 3 processors, with four lanes, one run **missed 19M.**
- **A billion wallets open in 26 to 30 s** with no other load, or in 50 s on the slower processors.
- **Hot groups are placed apart only by `rebalance --watch`,** which these runs did not use.
- **Nine nodes on one host** of 32 cores held 600,000/s through the cut in three runs of 15 s. The median was 88 to 90 ms, and the longest wait 1.6 to 2.9 s.

These are the others:

- **A rehearsal** shortly before `eaa194d4` had Zen 3 machines and four lanes. It missed 19.1M, and refused some even before the cut. The survivors confirmed 800,000 to 1,170,000 a second, and lost up to 2.3 cores each. Each history was checked by itself, and we ended the joint check early.
- **The first run with further faults missed 3.6M, by our mistake.** We had not synced the cluster file, so the power loss emptied it and that node stayed down. Our steps then restarted a second region without the cluster being whole, and some groups had no majority. The check found no violation.
- **600 processes on the 18 machines,** with 600 groups, had not settled after 120 s. The first node's error bound was then 108 ms. Its machine's 34 nodes had logged over 120,000 lost connections and 60,000 changes of detours. We think that reconnecting fed itself, and delayed the time packets too. **That is not mended.**

In the third run at the target's rate, a node lost two to three cores and handed over four groups. Lanes refused 28,000 requests as `lasting` within three seconds, and half as many were missed. We did not trace the four misses of `cards`.
A rate 8% lower did not help. Its third run had the most stolen, up to 5.9 cores of one node, and 31 handovers. So no rate that we tried three times held in all three.
The power loss dropped the node's unsynced writes, and we deleted its marks in memory, as a reboot would. All this took 321 core-hours.

One quiet Zen 5 machine of 32 cores ran `eaa194d4`:

| | runs |
|---|---|
| Nine nodes at 600,000/s, two lanes: longest wait | 2.9, 1.6 and 2.2 s, and nothing missed. With three lanes, 1.7 s. |
| 600 processes start | Served after 79 s and settled after 85, and then took 16.6 cores idle. In a second run, with two more `status` calls, they did not serve in 130 s. |
| `hot-credit` at 120,000/s: median and p99 in ms | 2.8, 3.8; 6.3, 15.2 with 1.3 cores stolen; 3.2, 6.2 |
| the same while a master has lost its reference | 3.2, 5.9; 3.3, 6.0; 3.0, 5.6 |
| the same with 1,000 more clock clients | 10.9, 25.9 with stolen time not measured; 3.1, 5.9; 3.9, 7.6 |
| `peak` with a node paused for 3 s | Nothing missed, and a longest wait of 196 ms. |

**Not built:** placing hot groups apart by themselves, quiet idle groups, and fewer frames in `sim --large`.
