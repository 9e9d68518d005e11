# Changing the number of replicas, the zones and the regions

**The problem.** A company that began with three replicas in one region could reach six in three only by a restore, which an operator's trial of 0.4.0 put at about 29 hours for five years of 1,000 transfers a second.
There were no zones: of 36 groups on twelve nodes in three zones, 6 had a majority in one after a single `rebalance`.

## Replicas
A replica took its quorums from the length of the file's list. Four voters could mean three during a move, or five after a drop, and an even number has larger quorums and a start that hears fewer nodes.

| option | why not |
|---|---|
| Go by the file, with an epoch for each step | Hosts take a file at different times, and a group that was down would skip steps. |
| Derive the number from the epoch in the log | A replica whose file is older than its log would not know its quorum. |
| Raft's joint consensus | Recovery, drops and write-offs are all argued for one voter at a time. |
| Log the number, and change it by one | Chosen. |

The *count* rises when there is a voter too many, and falls when there is none. So the voters are always within one of it, which is all that moves, drops and stand-ins assume. A step waits until the voters that are up are a quorum under the next count, since five voters need three, and as four they need four.
The count is the top byte of the logged epoch, so old checkpoints read as 0, which stands for the founders' number, and need no migration.

**What the model found.** The first design changed only the quorums. In `models/replica_count.pml`, a group goes from four to three while C lags. D is removed, and A and B commit alone. Then A and D return on old disks. With C they are a quorum of the old four, which needs no more, and the commit is lost (`SLACK_WHILE_THE_COUNT_CHANGES`).
We had reasoned that out before the model ran, and it confirmed it. So a start does without no node unless its log has the file's number, and no epoch since has had another. `old_disks_from_when_the_group_was_larger…` tells that story on the real code.
Raising the count before the voter is there fails too (`THE_COUNT_RISES_FIRST`). The model has one bad disk and no unsignalled restore, since every change passes through an odd number. The manual says so.

## Zones
A zone is a label, which outweighs the machine wherever placement compares two nodes. With no labels every answer is as before. An epoch can label a node that exists, so placement reads the labels as of each epoch.
Each zone of a group has a spare. A stand-in goes where the group has fewest voters, and anywhere once the search has taken `heal_after_s`, since its whole zone may be down.
A zone with few nodes gets more than its share of the load. We chose that over a group with two voters in one zone.

## Regions
`regions` stays the divisor of wallets' numbers, and nodes may now be in fewer regions or in more. Placement already led a group elsewhere when its home had no node, so no table of homes was needed. The price is that a cluster founded with `regions = 1` keeps all its leaders in its first region.
Timeouts go by the regions that have had nodes, so room that is left for later ones costs nothing.

A clock that expects no far region orders by quorums that share a master, and that says nothing of another region's. So an epoch announces far regions first. The command goes on only when every active node says that it follows that epoch, and 11 s have passed, which is more than the history that a clock needs.
A file is faulty if a second region has no such epoch before it. New masters follow the far regions' time, but do not allow for a step that is under way, so the command is refused while any master has an offset or awaits a step.

## How it was checked
`sim/tests/membership/recounts.rs` goes from each count to each other, and changes the count amid the faults of the membership seeds. Seeds 1 to 312 of that passed at the first try, as did 400 ordinary seeds.
Its first stories asked for a payment at the instant of a restart. That is refused at once, so one story failed and another passed for no reason. They now wait.

On real processes, one run went through all of it under `peak` at 500 a second, with 60 ms between regions, a feed and a backup. Every new node joined by the command that was printed, and a node was killed during each step.

| step | the command took |
|---|---|
| 3 nodes to 6 | 20 s, of which 11 to start a master |
| A second region of 6 | 20 s, of which 11 for the clocks |
| A third | 10 s |
| 3 replicas to 6 | 10 s |
| 18 nodes to 9 | 26 s |
| 6 replicas to 3 | 9 s |

Then a region was lost. With `heal_after_s = 30` it was healed in 40 s, one more node was lost, and payments went on. Nothing was missed and no answer was wrong.
The longest wait was 2.8 s, and 1.7 s in a second run, against an aim of 1 s. Both were of a development build, with up to 24 processes on 3 cores of a machine whose load was about 150 and 80.

The six steps were run twice more with a release build, 12 groups and one lane a node, on cores that were shared with builds. Each step had its kill, and the lost region was left out. Nothing was missed and no answer was wrong.

| the machine's load | longest wait | p99 | longest outside the drain |
|---|---|---|---|
| 30 to 40 | 838 ms | 151 ms | 376 ms |
| 47 to 117 | 953 ms | 233 ms | 438 ms |

The longest came in both runs as a node of the leaders' region was killed during the drain, for which 1 s is promised across regions. So the first two runs were probably short of CPU. They were not repeated, and there is little room below 1 s.

## What is left
- A machine that is put back to before the announcement tells the time by the old rule until a peer gives it the file.
- Homes cannot be dealt anew, and a group of one replica cannot grow.
