# The masters as a quorum like a group's

**The problem.** An outside check of 0.5.0 stopped all payments in eight ways with faults that `init`, `replicas`, `whole` or `healed` had said the cluster survives. The groups always had their quorums, and the masters did not.

## How many

A quorum of n masters of which f may lie is (n + f) / 2 + 1 from 3f + 1 upward. So more masters do not always do without more:

| masters | 3 | 4 | 5 | 6 | 7 | 8 | 9 |
|---|---|---|---|---|---|---|---|
| may be down, `liars = 1` | 1 | 1 | 1 | 2 | 2 | 3 | 3 |
| may be down, `liars = 2` | | | 2 | 2 | 2 | 2 | 3 |

Three zones need a third to spare. That is 3, 6 or 9 masters, and never the 4 or 7 that 0.5.0 chose.

| option | why not |
|---|---|
| A formula for the number, and then the emptiest zone for each | Zones, sources and machines limit each other, and a formula cannot say that a running set is good enough. |
| Fewer than 3f + 1 where that survives a zone, such as six of seven nodes | Order would rest on the sources again. Order comes first, so `init` names the zone that stops the time. |
| **Rank sets of masters by what they survive** | Chosen. The sets are those that grow greedily from the running masters and from none. The best wins, and among equals the one with the fewest steps. |

The ranking is: 2f + 1; no source for more than f; 3f + 1; as many machines down as the replicas bear; every zone; one machine more if the groups can heal.
The rule for sources is dropped where no set meets it, since many clusters name one address that each host answers itself.
Only `init` and an epoch place a master, so an upgrade moves none. `status` says when a move would help.

## What a cluster survives

A region with too few masters stops all its replicas, and other regions may go on. So the masters cannot be a second number beside the groups'. `tolerance` asks how many of a group's replicas k lost machines can stop, counting a whole region for the price of its spare masters and one.
A test compares that with trying every set of machines, over random shapes and histories. It found that I had left out the masters of retired nodes when a zone is lost.

## A new master

Three masters of which one is dead need two. A fourth raises that to three, so it must serve before it counts.

| option | why not |
|---|---|
| Swap the dead one for the new one in one epoch | It may only be cut off. The model finds two quorums (`SWAPS_AT_ONCE`). |
| Start it, and take the step back if it does not serve | It is a race against the nodes' samples, and an interrupted command leaves the time stopped. |
| Every node runs a master that nobody counts | 600 nodes would ask the masters ten times a second. |
| **An epoch makes it a learner** | Chosen. It goes by the list with itself, as it will afterwards, and nobody asks it. So the clock's logic needs no change. |

Separate masters have no epochs. There each process asks who serves before it follows a changed list, and waits if too few would.

## A dead master

A stand-in for a replica is a group's own decision. One for a master would be an epoch, which nodes do not make by themselves. So a cluster that can heal gets a spare master in advance, which takes six machines.
With four or five machines and `liars = 1`, no set does without two. `healed` then waits, and `move-masters` takes the master off the dead node. That still needs an operator.

| a stand-in without an operator | why not |
|---|---|
| A node makes the epoch. | Only an operator's token can change the cluster file, and `changes` names it. Voters would have to take a change from a node's key. |
| Five masters, of which three serve with covers. | Two such quorums may share only the liar, so order would rest on the sources. Sets that share an honest master and do without two need six. With four machines, that holds for any stand-in. |
| A spare takes the dead master's seat, once the other three have pledged on disk to count it instead. | Sound for five machines, by `models/left_out.pml`, but not built. See below. |

In the model all five run masters, and leave one out. It takes two rounds, pledge and commit, since a liar can give one round to two sides. A pledge can be taken back only with a full quorum, and an epoch's new list may count no master that has pledged.
With those rules any two quorums share an honest master. Each is needed, and the model shows two limits:

- **Four machines cannot have it.** Two of three and three of four may share only the liar. So the known issue would stay for them.
- **One old disk beside a liar breaks it,** since it brings a commitment back. Today an old disk cannot part the quorums that tell the time. To keep commitments off the disk avoids that, but a reboot of one of the last three then stops the time for good.

So it would buy five machines a second loss without `move-masters`, for a new way to a wrong order, and for a second kind of quorum in every node's clock and every far region. Order comes first, so we left it.
The epoch that a node makes has neither limit, and is the one to try next. Voters would take from a node only the step that they work out themselves. But `changes` could name no token for it, and an epoch that only lost nodes know of holds up a restart.

## What it cost

- With `liars = 1`, six or more machines run six masters where they ran four. Nine nodes in three zones run nine where they ran seven.
- Each moved master takes 11 s. Growing from four nodes in one zone to ten in four took 76 s.
- Four nodes on three sources get three masters, so a power cut that kills one needs an operator. `init` says so.
