# One measure of health

**Problem.** A machine that is half broken kept its leads. In the simulator, with `peak` at 120,000/s on three nodes, the p99 went from 8 ms to between 219 and 338 when one node
lost 5% of its packets, and to 48 when its frames took 20 ms longer. It stayed there. With three busy loops on its core, 341,320 requests were missed.

Two rules could move a lead. [Lending](lending.md) forecast each follower's load, with 14 constants and a setting. It saw neither loss nor delay, and it
[moved a hot group between equal machines](batching.md#a-second-look). A slow store had thresholds of its own. `3dd2768` is the last commit that we measured them at, and `bab37d8` removes them.

## What we chose
We measure the symptom: how late a lane's answers and writes are, beside its peers'. [policy.md](../docs/policy.md#a-sick-node) has the rule.
Frames already showed a round trip. It is the same at both ends, so it cannot say who is late. But only the guilty end is late to most of its peers, so each lane judges itself and tells the rest.
Nobody votes, and nothing is sent for it, except a ping by a lane that hears only one peer.

## What it does
These are the p99s of each second, in ms, under `peak` at 120,000/s on three nodes. Nothing was missed in any of the runs.

| fault | where | healthy | the first 5 s | after that |
|---|---|---|---|---|
| 5% of packets lost | simulator | 7 | 348, 178, 9, 8, 9 | 8 to 9 |
| 2% lost | simulator | 7 | 240, 208, 226, 9, 8 | 8 |
| three busy loops | simulator | 7 | 2,163, 1,196, 20, 9, 9 | 9 |
| 20 ms of delay † | simulator | 8 | 48, 58, 9, 9, 9 | 9 |
| 20 ms of delay | two lanes | 9 to 20 | 52, 75, 22, 36, 11 | 11 to 30, and once 80 |
| the same † | two lanes | 11 to 32 | 56, 61, 21, 38, 20 | 13 to 38, and once 62 |
| three busy loops † | two lanes | 9 to 35 | 852, 762, 26, 27, 13 | 9 to 26 |
| the same | two lanes | 10 to 48 | 50, 49, 199, 102, 47 | **10 to 578** |
| the same | one lane | 7 to 28 | 205, 84, 29, 27, 32 | **29 to 43, and no lead moved** |

† Before the last changes to the rule. The real runs are of development builds on 9 cores of a shared VM, whose other cores and disk were very busy. So they show that the leads move, and cannot show
the aim of twice the healthy p99. In two earlier runs with one lane and delay, and one with busy loops, the leads moved, and the two other nodes then could not carry the load on that host: 35,558 to 236,922 were missed.
Its kernel has no `netem`, so **real packet loss has not been tried.** The simulator repairs a loss with the next packet, and stalls the link for 200 ms if the repair is lost too.

    scripts/bench.sh delay --rate 120000 --wallets 2000000 --seconds 24 -- --lanes 2      # or: starved
    meridian sim --load peak --nodes 3 --rate 120000 --seconds 9 --sick 0,1,100,loss=5    # or: delay=20, loops=3

`hot-debit` at 300,000/s moved no lead in two runs. It was beyond what those 9 cores could carry, so we have no p99 to compare.

## Lending for load did gain
We simulated twelve nodes of two cores under `peak`, of which two were half as fast. A cell is the p99 in ms after 5 s of warm-up. The last two rows make messages dear, so that they run quickly.

| rate | by forecast (`3dd2768`) | never | when late and flat out (`c69538d`) |
|---|---|---|---|
| 400,000/s | 15 | 24 | not run |
| 480,000/s | 16 | 81,044 missed | not run |
| 30,000/s, `--cost message=10` | 10 | 12 | 12 |
| 38,000/s, the same | 15 | 4,194 | 11 |

    meridian sim --load peak --nodes 12 --cores 2 --cost message=10 --rate 38000 --seconds 9 --warmup 5 --sick 0,0,100,slow=200 --sick 5,0,100,slow=200

So for a while unequal machines were much worse off: a slow machine that is full is flat out, and was excused. The forecast could not stay, since it harms equal machines.
In `c69538d` a lane that is late while flat out keeps its busiest group and lends the others. We reverted it because its test stayed at 320 to 400 ms. The slow node there led the merchant's
group. It lent one other, the rest were then under the quarter of its records that the rule asked for, and it stopped.

A share of records cannot tell that case from one hot payer on three equal nodes: it was about 26% in the first and 22% in the second. The peers' load can. It was about 53% of the late
lane's in the first, and 14 to 28% in the second, on real processes too. That is the rule now, and a group goes only to a follower with far less to do.

| case | before | with the rule |
|---|---|---|
| 480,000/s, as above † | 81,044 missed | 17 ms, none missed |
| the test of `c69538d`, each second | 320 to 400 | 216, 202, 47, then 15 |
| `hot-debit` at 300,000/s, three real nodes of two lanes | no lead moved | no lead moved |
| `peak` at 330,000/s, beyond three real nodes of one lane | not run | no lead moved |

† With the first version of the rule, which asked for a share of records. That version lent five groups under `hot-debit` on real nodes of one lane.
At first a lane took its groups back when it was no busier than its peers, and was late again 12 s later. Their load had gone from 74 to 128%, we think by a shorter period. It now waits until its own has halved.

## A starved node hides from its round trips
With three busy loops on its core, a real node's mean round trip went only from 0.5 ms to between 1 and 4, while the p99 tripled. It sends and echoes only while it has the core.
The kernel said that it waited for 57 to 69% of the time, and a peer for 1% at most. So late *turns* are a third symptom, judged like the others. It mostly lasts while the node only follows, so the node is not tried again.

    scripts/bench.sh starved --rate 80000 --wallets 2000000 --seconds 36 -- --lanes 1      # or 2

| lanes | healthy | before: from 5 s after the fault | now: the same |
|---|---|---|---|
| 1 | 7 to 29 | 15 to 35, and no lead moved | 8 to 13 in 16 seconds of 19, and 17, 25 and 50 |
| 2 | 7 to 72 | 15 to 51, and no lead moved | 7 to 13 in 14 seconds of 19, and 23 to 61 in the rest |
| 1, on a far busier host | 7 to 22 | not run | 7 to 11, but once 158 and 31 |
| 2, on that host | 7 to 153 | not run | **19 to 145** |

These are p99s of each second, on 9 cores of a shared VM. The healthy seconds have such peaks too, so the usual second meets the aim, and the worst cannot be judged here. In the last row the leads moved, and we do not know what was slow.
In the simulator, two busy loops gave 29 ms for good, and now 4 as when healthy.

## Stalls come on one link at a time
On six VMs a node that lost 5% of its packets was never found. Its links stalled about once a second in all, so no one of them stalled three times in five seconds. Stalls are now counted over
all of a lane's links, without any one peer. Six simulated nodes with 1% lost showed the same, with p99s of 60 to 190 ms for good, and now have 10 ms after four seconds.

## What went wrong on the way
| what we had | what happened | now |
|---|---|---|
| A lane that worked over half the time was excused. | At 120,000/s every lane does, so loss and delay went unseen. | Only one that is flat out. |
| A lane compared its newest figure with its peers'. | When a delay of all nodes came and went, leads moved. With three starved neighbours, news of the others was as late as they were. | What it tells rises early and falls late. |
| Only the ratio counted. | With 66 nodes all starved, the merchant's was six times later than its peers. Its group moved, and made the next one sick. | Nothing moves while the peers are 50 ms late. |
| The distance to a region was the least round trip. | A counter that stalled made it too short. The node stayed sick, and its group went to and fro for 100 terms. | It is a median, and a group returns only to a node that is better by far. |
| Any three late windows in five seconds counted. | Pauses of 50 to 100 ms gave 29 new tenures in a healthy hour. | They must be in a row, or be stalls of over 150 ms. |
| [Failover](failover.md) came after 130 ms on any link. | With loss on all of four nodes for 4 s, three seeds had 8, 24 and 10 new tenures. | A link that has stalled gets 110 ms more. A first version of that had 4, 0 and 0. |
| A lane went by its own figure for the distance. | In three of 100,000 seeds it was far too short, in one because the counter ran slow, and the node stayed sick for over 90 s. | The longer of both ends' figures counts. |
| Every sickness had a probation. | A store that had caught up got its groups back late. | A follower writes as much as a leader, so writes have none at first. |

## Not solved
- A hot group never leaves a slow machine that it fills by itself, since a lane cannot tell a slow machine from much work. For the same reason a full lane among equals may lend its small groups, if its peers have between 40% and two thirds of its load.
- A node that loses packets stalls less once it leads nothing, and may then be tried again. A stall of the healthy nodes hides a sick one for five seconds.
- A node that is mildly starved lends all its groups, whether or not the others have room.
- The first stalls on two links can still coincide, and cause an election.
- A caller that cannot choose its node, or ignores the hint, stays slow.

## A starved leader among peers on probation
In a run of ten minutes on 18 shared VMs, a hot group stayed for 100 s on a node that had lost over half of its cores to other guests. Its lane wanted two to four cores, and 86% of the run's 4.6 million misses fell in that time, which included the loss of a region.
Both followers had cores to spare. But each had stalled once in the last minute, so it was on probation, and a lead went only to a node that was well.

| option | outcome |
|---|---|
| A shorter probation | Not built. A node that loses packets looks well once it leads nothing, and would get its groups back sooner. |
| Compare how sick the two are | Not built. That figure is the worst of the whole probation, and says nothing of the present. |
| **A lane that is full may hand over to a prompt peer on probation, if it waits twice as long for its cores** | Chosen. Stolen time does not go away with the lead, so the group does not come back for the same reason. |

The simulator has six nodes in three regions, and starves a leader whose followers were both late just before. These are the p99s of the last three seconds, in one seed:

| busy loops beside the leader | before, ms | after, ms |
|---|---|---|
| 4 | 154 to 157 | the same |
| 5 | 163 to 168 | 130 |
| 6 | 225 to 243 | 151 to 152 |
| 8 | 463 to 614 | 156 to 158 |

Its gain on the VMs was not measured by itself, and later runs there [still missed requests](where-the-time-goes.md#ten-minutes). **Our first test passed without the change,** since its second late node was no follower of the leader.
