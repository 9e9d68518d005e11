# A slow machine should cost no more than a dead one

## The problem
On 18 shared VMs, misses came in bursts while other guests took half of one machine's cores, and when a region came back.
A starved leader kept its groups for 12 s, where killing it missed nothing. Yet healthy nodes called themselves sick 61 times in one run of 103 s, and ended up leading from 0 to 18 groups each.

Both had one cause. A node knew how long its threads waited, but not whose doing that was. So [the rules](health.md) guessed from loads, and each wrong guess had added a condition:
three times as full as the peer, half as full again, under a core's work, not flat out. But a lane's load reads 90 to 150% at any steady rate, since batches grow with the work.

## The rule
**Only what others take from a node counts against it. A node that is starved by that measure asks nothing of its successors, as a dead one does not.**

| what is taken | how it is known |
|---|---|
| by other guests | The kernel's stolen time, as before. |
| by other processes | The wait for a core, less what the node's own use of its cores explains: `u / (1 - u)` for a share `u`. |
| by stops of the whole process | A thread that wakes every 7.3 ms and counts the times that it missed. It runs only for 2 s after a lane has been 5 ms late. |

The node's own long turns are subtracted from its round trips, and a lane whose turns fill its time is excused whatever it waits for.
A group leaves its region if the wait is over a round trip, or the measured lateness over half of one. `would_lend_afar` lost all its comparisons of loads.

## What each change did
These are single runs of the simulator, which gained the faults `stolen=`, `stops=` and `chores=`. The shape is nine nodes in three regions, at about half of their capacity:

    meridian sim --load peak --nodes 9 --regions 3 --cores 2 --lanes 2 --groups 18 --wallets 20000 \
        --cost message=60 --rate 12000 --seconds 12 --warmup 0 --sick 1,2,99,stolen=75

| change | case | before | after |
|---|---|---|---|
| The rule | That command: the longest wait | 2,319 ms | 1,912 |
| A leader whose round trips stall judges itself after two windows, and a long turn ends a window | The same | 1,912 | 1,658 |
| The same | With node 4 starved: when it hands over | 1.7 s after the fault, or not before it is deposed | 0.4 to 0.6 s |
| The thread that counts stops | Three real nodes, of which one is stopped for 50 ms in each 100 | never sick | sick within 3 s |
| Successors that are equally far take turns, as in an election | Node 4's two groups | both to one node | one to each |
| A new leader across regions is expected to lag by 150 ms | The test with three quarters stolen | 187 missed | none |
| Groups return from other regions by turns | 12 groups of a region | within 2.5 s | at most two a second |

**A swamped leader can hardly judge itself.** A turn takes all that has come, so on a lane that cannot keep up each is longer than the last: 360, 840 and 1,800 ms in one trace.
Its own time counts at most 200 ms for each, so four windows took seconds.

**Its successor was then deposed in turn.** It began with a second's backlog, in turns of 200 ms, and its followers waited for 130. Each election sent the whole backlog on again.

**The nearest peer got every group.** Peers were ordered by their distance in microseconds, so the tie-break that was meant to spread the groups never applied across regions.

**Stalls counted when they were over.** A lane remembers them for 5 s. After a failover it fell sick as soon as its peers had forgotten theirs, and took its node's other lanes along.
It now falls sick only while a stall is fresh. That comes from the times in the VMs' record, which were 2 to 6 s after the cut. The simulator did not repeat it.

## On real processes
Six nodes of one core each, in three regions, carried `peak` at 350,000/s on a quiet host. The build was `a0ee03c4`, and each row is one run. Before, the first case missed over a million requests.

| a fee wallet's leader | missed | longest wait | a second's p99 |
|---|---|---|---|
| is stopped for 20 ms in each 30 | 0 | 5.1 s | about 1.3 s for 4 s, and as before the fault after 6 s |
| shares its core with twelve busy loops | 0 | 3.1 s | about 1 s for 4 s, and again from 13 s after the fault |

That second spell came when a probation would end, so the node was probably tried again. We did not trace it.

## What failed
- *Comparing waits whatever the peers' are.* The test of a node beside 40 loops, whose peers have 25, then passed. But so did three nodes with 25 each, which all fell sick. Near 100% the wait is mostly noise.
- *Timing late wake-ups in the lanes' own threads* was not built. A busy lane is stopped in the middle of a turn, and cannot tell that from a read of the disk.
- *Timing a fixed computation,* to find a slower processor, was not built. It would find thermal throttling and little else.

## What stands in the way
All the figures here are from before each replica had a lane of its own, and before admission went by weight. With those, the test with three quarters stolen has its p99 back after five seconds, which it had not before.
The next two points were not measured again.

- **A starved leader still costs more than a dead one.** With messages at 10 µs and 50,000/s, the longest waits were 1.5 to 2.0 s against 0.7 s, and nothing was missed. Its word leaves at the end of a long turn.
- **With messages at 60 µs, the successor of the fee wallet's group can still collapse.** Two of four patterns missed 2,185 and 4,501 requests, all of them sent within 3 s of the fault. That lane leads two groups, and its turns reach 700 ms.
  A bound on the frames that one turn takes should help both, and was not tried.
- A processor that is simply slower looks like a hot group, so a lane's only group stays on it.

## On the release build
The outside check of a starved leader had passed once. At `8df1100e` it failed twice in two runs on an otherwise idle host: 99,065 and 164,212 requests were missed over 5 s after the fault, although the node led nothing by then.

**The survivors had almost no room.** Two of the starved node's three groups go to one peer, as they do after a kill. That peer's only lane then leads five, its core is full, and it refuses as `full`.
At 400,000/s it confirmed about 103,000 transfers a second whichever the fault, and a kill missed requests too. So the check's 350,000/s is within about a tenth of what five nodes carry, and less on a slower day.
A starved leader leaves a longer backlog than a dead one, since it takes a second or two to give up. That drains slowly or not at all, and the Rust client then gives up the excess.

The simulator shows the same on six nodes of one core, with dear work. These are the requests missed in 14 s, with stops of 20 ms in each 30:

| transfers a second | 21,000 | 24,200 | 25,000 | 25,700 | 28,000 |
|---|---|---|---|---|---|
| killed | 0 | 0 | 0 | 10,796 | 42,977 |
| starved | 0 | 0 | 12,933 | 31,809 | 75,813 |

So there a starved leader costs more than a dead one only in the last few percent of the capacity. `known_bug_a_starved_leader_costs_requests_if_its_peers_have_little_room` searches for that rate.
One cost that only a starved node caused [is mended](bugs/late-peer-makes-requests-dear.md). The simulator does not charge for it, and the host was too busy to measure it on real processes.
Sending a full node's callers through its neighbour should add room. We have no measurement of that either, and left it out.

**Far above the capacity, a kill can stop nearly everything.** At 38,000/s, five seeds of eight fell from about 25,000 confirmed a second to next to nothing, until the load ended. That was before these changes.
The clients then sent 205,000 to 228,000 tries a second for 76,000 requests, and the nodes refused most. We infer that they moved their work from one late node to the next, which takes no budget. The test is `known_bug_an_overloaded_cluster_can_collapse_when_a_node_dies`.
