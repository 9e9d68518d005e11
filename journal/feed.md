# The feed

A fraud check or a data warehouse had to poll the journal. That has no declines or openings, and a strong one needs every group.
The feed should push all events in order, resume exactly, and be 100 ms behind at 120,000 a second.

## Where events come from

| option | for | against |
|---|---|---|
| Leaders push what they apply to subscribers | The least delay | A queue for each consumer in the payers' lanes, a second path for catching up, and a seam between the two at every change of leader |
| Consumers read the Raft logs | No work in the book | Logs are compacted, are not in timestamp order, and a Commit names a Prepare that may be far back |
| **The serving node pages the books every 20 ms** | One path for a minute-old and a year-old cursor. Groups keep nothing, and the journal's limits apply | 15 to 35 ms of delay, and a log entry for each round in an idle group |

Only the third was built. The watermark needs no new protocol: a page is served at or below the safe time, and a leader closes its log when a page needs that.
The merge moved from the node into the engine, so the simulator runs it.

## A decline's place

A decline can be dated in the past, below a watermark. The draft gave declines a second index, by the stamp with which they were logged.
Instead the decision is *filed* at one nanosecond above the log's highest timestamp, and its row says how far it is backdated. The table of decisions is then in the feed's order,
the table of identities leads to the filed position, and no table is added.

Filing above the safe time would move fewer declines. But in the middle of an entry that depends on when the entry's Commits are applied, which a later release may change, and replicas must agree.
For the same reason a decline of format 24 keeps its own kind of record. Otherwise a replica that replayed it would file it elsewhere than one that had already saved it.

Openings need no storage either. Slots are in the order of opening, so a binary search finds them.

## A cursor's history

A write-off can change a group's past above the safe time of the log that it kept. A cursor from before must be refused, and one from after, with the same position, taken.

- A generation for each group does not fit in a cursor.
- The time of reading would need clocks, and would give one event a new cursor at each reading.
- A count of write-offs would refuse cursors that lie below all that was lost.
- **A digest of the losses below the position** is the same at every reading, and changes exactly when it must.

`models/feed.pml` shows that the loss must count from the safe time, and not from the highest timestamp: an open Prepare may end otherwise the second time.

## What was too slow

The first version asked the engine for the time, and then for 512 rows of each group, nine groups at once. With 18 groups a round was three trips through busy lanes.
These runs offered `peak` at 120,000 a second, with the nodes and the load on four cores of a host whose load average was 45 to 90. They show only who keeps up.

| version | transfers' median | one consumer is behind, p50 | p99 |
|---|--:|--:|--:|
| first | 124 ms | 3,095 ms | 4,454 ms |
| the node's own clock, and pages of up to 4,096 rows | 30 and 26 ms | 70 and 120 ms | 242 and 692 ms |

The host was busier in the first run, and the two changes were not measured apart. A large page is read in steps of 512 rows, so transfers wait no longer for it.
Sizing each page by the last round was written and dropped before it ran: it was only needed because a page was charged as full until it came. Now the feed pays afterwards.
In a profile of the nodes, the thread that merges and sends took 1.3% of their time.

On a quiet 32-core VM both targets [are met](performance-before-0.5.0.md#the-feed), at `f3e40a8c`. Six consumers at 600,000 a second cost the nodes 3 to 16% more CPU.

## Statements, newest first

A run's cursor can now step back. A page steps back by its length, and is then read forwards by the old code, which knows how to name a nameless posting.
`statement --newest 20` took 20 to 30 ms for a wallet of 1.6 million lines, at its end or in its middle. `now` took 24 ms on the same busy host, and the whole statement 3.3 s.

A reference is in its owner's decision. Copying it into every posting would add up to 140 bytes for each leg, in the Prepare too. So the node looks each up, 64 at once: 20,000 lines took 1.4 s.

## How it is checked

One seed in four has a consumer, which loses its stream at random. With declines filed at their own dates, 1 of 396 seeds failed. Once the consumer read just after each request, 4 did.
No seed has been seen to refuse a cursor. The model, unit tests and a write-off on real processes cover that.

## What an attack found

Nothing failed. Three consumers were killed and resumed from their cursors about 240 times, through nine pauses and kills of one node or all, under `contended-cards`.
They got exactly the 17,857 events of a later reading, 707 backdated declines among them, and none at or below a watermark. Twelve odd partitions, times and cursors harmed no node.

One suspicion comes from reading, and was not run. A loss is dated at the safe time after the survivor has applied its whole log. If that log ends in an opening or a decline of a deposed
leader, which was never committed, the write-off adds an event at or below the loss's time. A consumer that reads again from that time misses it. 
A story now shows it (`membership/unheard_write_offs.rs`). The entry that begins a generation carries the survivor's safe time at its commit index, and every replica dates a loss there, for the feed and for reconciling.
That also gave a cluster of one group its losses, which no leader had logged. The price is that a write-off which loses nothing refuses more cursors, since the survivor's commit index may lag.
It is saved only along with the next entry. So the test on real processes now opens more wallets first, and waits until they are saved, before it expects its first cursor to be taken.

## What is left

- An idle feed costs 18 idle groups about 0.04 of a core in all, and each a log entry six times a second. The first event after a quiet spell can be 175 ms late.
  A leader could give watermarks from its lease with no entry, if it stamped each decline's place itself.
- Ten consumers that stalled while far behind held 30 MB each. The merge has since been made to free its buffers, which was not measured again.
- Each consumer reads for itself. Many on one node could share their pages.
- A partition is a set of groups, so a cluster has no more useful partitions than groups.
- An opening's position is its first wallet and the id 0. A decline of format 24 with that owner and id, in the very nanosecond of the opening, would share its cursor.
