# The client that wrote more than it read

**Problem.** After a region was cut off from 600 nodes, that region's client [missed all of its 80,000 requests a second](../region-cut-at-600.md#a-client-that-collapsed),
and went on so after the region had returned. Its host was short of CPU. On the same host a cluster of 120 nodes missed nothing. We had guessed that packets were too small
and that retries kept all the connections in use, and meant to make a client that is behind fall back on a few nodes.

## The cause

A client is one thread, with a task for each connection. The tasks hand the answers that they have read to the dispatcher through a channel, which had **256 places for all of them**.
That is harmless while the thread has time. When it has none, it goes round all its ready tasks in turn. In one round it may write a batch to every node, but it hears 256 messages, since a place that is
given to a waiting task is not free again until that task has had its go. Each batch brings back at least one message. So with enough connections a round asks more than it hears, the unread answers
grow without end, and at last every one is older than its deadline. A cut takes a client from 200 nodes to 400, and the healing to 600. Retries had no part in it: in the real run below, the stand-ins were sent 80,000 tries a second throughout.

## Reproducing it

**With the real client**, against 600 stand-ins in one process that answer each request after 100 to 250 ms. The client's thread shared a core with one or two spinning threads. It sent 80,000 transfers a second,
to 200 nodes for two seconds, then to all 600, and then to the 200 again. These are single runs on a busy machine.

| on half a core | answered each second, at 600 nodes | median | back at 200 nodes |
|---|---|---|---|
| 256 places | 5,000 to 9,000, while it wrote 34,000 batches | rose by a second each second | **every request missed**, to the end of the run |
| 256 places, and no writing while any answer waits | 45,000 to 85,000 | up to 0.9 s | recovered in two seconds |
| **Room for all that has been read** (chosen) | 80,000, after the first second | 0.43 s | recovered in one |

On a third of a core both cures had a median of about a second, and recovered. Holding the writes back needs a new signal from the sockets to the dispatcher, and was no better.
It was a switch of three lines, and was not committed. With the new rule of batching, under which the client gathers less, the chosen cure had a median of up to 0.9 s on half a core, and missed nothing.

**From a seed.** `sim/tests/load.rs` has the scene: 48 nodes in three regions, one client with 6,000 requests a second and a deadline of 2 s, and its region cut off for 3 s. The client is fifty times slower than
usual and the network is uneven, so that a batch's answers come back in several messages, as they did on the real hosts. With 256 places it missed all 6,000 a second once the region had returned, and with the cure none
after the failover. At 30 nodes and sixty times slower it only lagged.

At full size (`meridian sim --load peak --nodes 600 --groups 1998 --regions 3 --region 0 --rate 40000 --cores 2 --lan-us 2000 --seconds 9 --cut 0,2,4 --deadline 4 --slow-client 300`),
the old client missed all 80,000 a second to the end. That run does not single out the cut, since it had begun to fail just before. The cured one, a few commits later, missed 51,325 that were sent in the two
seconds around the cut, and none after them. Its p99 was then about a second, with its thread full. With the usual deadline of 10 s and the final rule of batching it missed nothing, and the worst second had a p99 of 7.1 s.

## The cure

The channel has 256 places for each node (`events_max`). A starved thread then reads all that has come before it writes again. Its rounds grow longer and its batches fuller, until it keeps up.

**Fewer connections** was not built. Any node gives the right answer, but one that does not lead the payer's group costs another hop, and 80,000 requests a second on 32 nodes would load those six times as much
as on 200. That moves a client's shortage onto a cluster that has just lost a third of its machines. It would also have needed a rule for when to narrow and when to widen again.

## What remains

- A client that cannot pay for its requests at any size of batch still falls behind, and fills its backlog.
- The simulator does not run the async runtime. It has the client read at most `events_max` messages and then write to every node, which is our account of a round. The real runs above are the evidence for that account.
- Our first simulated client paid a whole packet for every message that it read, and so was slow for the wrong reason. The real one reads all that a connection has in one call.
