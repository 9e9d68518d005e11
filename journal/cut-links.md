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
- **A ring in which every working link crosses between regions missed the aim** of 1.18 s. At 3,000/s the longest wait was 1.28 s for a transfer and 1.61 s for a read.
  Two nodes of one region are then three crossings apart. The second round mended it.

## A second round
The wait had two parts: 300 ms to find a link late, and a lane's 600 ms before it asks again, which a long detour stretches because it counts as lag.

**A busy link is late as soon as a busy leader is missed.** A receipt could wait 150 ms for company, which keeps an idle cluster quiet. Now it is due at once when four frames have come,
and the link is late when it is overdue by the 110 ms that a leader gets, rounded up to ticks.

| what the cut swallowed | why or why not |
|---|---|
| The router keeps frames until their receipt, and sends them again by the detour | It needs a copy of all traffic, and does not help with what a dead relay had already taken. Not built. |
| A shorter timeout for questions | A live leader may rightly sit on a question, and slow work would be done twice. Not built. |
| **Lanes count their frames to each other** | Chosen. It costs three bytes in a header and no timer, and shows a loss anywhere on the way. |

These are simulated, with `meridian sim --load peak --wallets 10000 --seconds 2.5 --warmup 0.7` and a `--sick A,1,5,cut=B` for each link.

| the longest wait for a transfer | before | now |
|---|---|---|
| One link of 3 nodes, at 30,000/s | 658 ms | 162 ms |
| One link of 6 nodes in three regions, at 30,000/s | 716 ms | 424 ms |
| A ring of 6, at 3,000/s | 652 ms | 242 ms |
| That ring in three regions | 1,292 ms | 1,034 ms, and 1,050 for a read |

The last has little room: over three seeds of a nearly final build the longest was 1,153 ms. With detours sought 100 ms later, all three missed the aim.

**What failed.** The quicker detours made a node that loses 5% of its packets worse. Each lost packet stalls a link for 200 ms, frames went round it, and the stalled ones were dropped as overtaken.
That hid the stalls from the measure of health, and once it saw them the lead still did not leave, so p99 stayed near 200 ms. An overtaken frame now counts as a stall, and a link that has
stalled and come back gets twice as long for five seconds, as a leader does.

**Copies** take no detour, since gigabytes would then stand in front of two more nodes' heartbeats. A replica that gets nothing from its leader for 2 s asks the others in turn.
A copy from a follower was already allowed for. A follower that has no checkpoint yet makes one when its group gets a learner.
