# Going round a cut link

## The problem
When one link between two healthy nodes failed, all that needed it waited until it healed. On three nodes a quarter of the wallet pairs got nothing.
Raft did not help. The third replica still heard the leader, so there was rightly no election, and a Prepare had no other way to go.

Only a cluster of more than 64 nodes could go round anything. It passed over a late relay, and after three failed searches for a leader a lane
"bypassed" the grid. Neither helped a replica's frames, or the last link of a way.

## The options
| option | why or why not |
|---|---|
| Move the lead to a node that both ends reach | It cannot work for a ring, or for a front that leads nothing. Not built. |
| Hand frames to any neighbour when a link is late | A dead or overloaded node is late for everybody, so each frame for it would cross several links for nothing, just when there is no CPU to spare. Not built. |
| Spread the state of all links to all nodes | It costs something all the time, and the more the larger the cluster. Not built. |
| **Leave a late link only for a way by which an answer has come back** | Chosen. Nothing new is sent until a link is late, and nothing goes round for a dead node. |

[policy.md](../docs/policy.md#between-nodes) has the rule. The bypass is gone, and the grid now only says which link is the usual one. The daemon and the simulator
each had their own watch for silence. Now both drive one `Router`.

Silence alone does not show a cut that goes one way, since one end still hears the other. So a sign of life became a *receipt*, which says that frames were read.
Then both ends find the link late at about the same time.

A change of way needed no change to the protocol. Frames are numbered from lane to lane, a replica drops what has been overtaken, and a clock reading is dated by
the number that it names and not by when it comes. One thing did change: what lay in a stalled connection arrives when it heals, and would have counted as seconds of lag.
An overtaken frame no longer counts for lag or fitness.

## The figures
All are `peak` at 120,000/s. Nothing was missed.

| cut | longest wait | p99 before, and while it lasts | command |
|---|---|---|---|
| Both ways, 6 real nodes on 9 cores of a shared VM | 674 ms | 15.9 and 17.3 ms | `meridian bench`, with `Admin.CutLinks` at both ends for 20 s |
| One way, 3 simulated nodes | 716 ms | 7.5 and 8.1 to 8.5 ms | `meridian sim --load peak --rate 120000 --nodes 3 --seconds 5 --sick 0,2,3,cut=1` |
| One way, 6 simulated nodes in three regions | 719 ms | 67 ms, and 67 two seconds later | the same with `--nodes 6 --regions 3` |
| A ring of 6 simulated nodes that each reach two | 662 ms | 7.1 and 7.7 to 9.2 ms | a `--sick` for each link |

In the last two no group changed its leader. The wait is the 600 ms after which a lane asks again: the detour is there after about 350 ms.
A healthy simulated cluster of 150 nodes in three regions sent 533,947 packets a second at 20,000/s, and 538,354 before.

## What failed
- A relay of the grid whose last link is cut seeks through its row, and each node of that row handed the seek straight back, since that relay was its first choice.
  The test of every single cut in small grids found it. A frame now never goes to the relay that it has just come from.
- **A ring in which every working link crosses between regions misses the aim** of 1.18 s. At 3,000/s the longest wait was 1.28 s for a transfer and 1.61 s for a read.
  Two nodes of one region are then three crossings apart. Our guess is that such a round trip counts as lag, which stretches the 600 ms. The router could keep what has had no receipt and
  send it again by the detour, which should also halve the other waits. That has not been tried.

A later design shortens these waits, and is [built but not kept](failover.md#a-design-that-is-built-and-not-kept). The ring was [mended with a part of it](bugs/ring-across-regions.md).
