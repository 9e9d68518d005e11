# Leaders among a hundred groups, and holds among sections

## The problem
On three nodes the leaders' own code is flat. By source line, the top one has 0.4% of all CPU at 600,000/s, and the front and the leaders together about a fifth.
The main job has another shape. With 108 groups a section of 124 rows goes to dozens of participants, so a message has two or three rows. Half of its reads moved up, and a third left their slices.
Three nodes with 54 groups and `--wan-ms 60` show the same, and were profiled in its place. `cards` has a third shape, in which one transfer in five goes singly between the sections.

## Far reads
**Why they moved up.** A read names a near payer and a far merchant. The near leader looked at the payer at once, and said that the balance held up to its floor *then*. It kept that answer for 60 ms, until another region had confirmed its term.
Meanwhile the merchant's wallet moved up by a few milliseconds, past that end. So the front had to ask for the payer again.

- **A slice's answers are extended when it is confirmed.** A wallet with no later posting holds up to the new floor, or to its oldest claim. `models/slices.pml` has the step, and reaches no state that it did not reach before.
- **A blocked wallet of a far front stays in its slice.** It used to wait singly, because what the front's round shows differs by wallet. Each pending wallet now takes that for itself.

`peak --rate 300000 --seconds 5 --wallets 3000000 -- --regions 3 --nodes 6 --lanes 3 --groups 54 --wan-ms 60`, with `everyday` builds in turn on a quiet machine:

| | before | after | which change |
|---|---|---|---|
| Reads that moved up, a second | 44,900, 47,100, 62,500 | 9,100, 8,900, 8,700 | mostly the first |
| Wallets that left their slices | 25,500, 25,300, 26,700 | 157, 129, 11 | the second |
| The nodes' cores | 10.1, 10.3, 10.8 | 10.2, 10.0, 9.5 | all on this page |
| Reads' median, ms | 86, 87, 88 | 84, 83, 86 | |
| Transfers' median | 88, 89, 89 | 86, 85, 89 | |
| Reads' p99 | 139, 138, 144 | 147, 134, 137 | |

So the counts fell by far more than the time. On one host the second question to a near leader was cheap. The 80 ms that were asked are missed, and the gain in CPU is no larger than the noise.

## Fetching for several messages
A message of three rows waits for four or five misses, one after another: the search for its section, the section, its lists, its bytes and its wallets. Those lines had 8% of all CPU in the ledger and 5% in the leaders.

- Small votes, commits, credits and slices now go through the lane's three steps of prefetching, several messages at a time (`leader/prefetching.rs`). So do the votes and commits of single attempts.
- A participant searches a dense list of its sections' first numbers, and a far front's round a dense list of rounds.
- A large entry first reads through the tables that have a row for each peer. Its sections are fetched 32 at a time, where only the first 32 had been.
- A follower that votes for its leader takes a section's stamps from the section. To recall them had filed every vote by its owner.

These were timed only with the far reads, in the table above. With three nodes and twelve groups the meter counts about 1% more instructions for them.

## Holds
- **Single Prepares had rings with a place of 128 bytes for every number,** and sections now take most numbers. So each scan walked over cold, vacant places, and at under one in four the items fell into a B-tree.
  A place is now four bytes, with a parity bit, and the items lie together. The ring had 1.7% of the CPU of `cards`, and 0.6% of `peak`.
- **A wallet's only hold is no longer in a B-tree,** and a wallet with none is told by a bitmap without a search. The tree and the table had 4.5%.

`peak --workload cards --rate 120000 --seconds 6 --wallets 4000000` took 3.9, 5.4 and 5.4 cores before, and 4.7, 5.6 and 5.3 after. The host's other guests decided those figures, so **no gain is shown.**

## By function
An earlier and a later build then ran side by side on a busy machine, once for each load, under `perf`. These are samples in the lanes. The later build has other work on the store and the rounds too.

| functions | `cards` at 60,000/s: before, after | 54 groups across regions at 80,000/s: before, after |
|---|---|---|
| What is held | 592, 339 | |
| The ledger | 2,970, 2,426 | 4,698, 4,157 |
| The leaders | 3,097, 2,726 | 5,184, 5,151 |
| The front | 1,224, 1,164 | 1,586, 1,444 |
| The book | 1,843, 1,477 | 1,756, 1,348 |
| The engine, where the hints are given | 702, 1,079 | 1,084, 1,810 |
| Searches, B-trees and copies | 1,627, 1,399 | 2,363, 2,075 |
| Their sum | 12,055, 10,610 | 16,671, 15,985 |
| All threads of the nodes | 34,063, 33,640 | 39,257, 39,978 |

So this code is 12% cheaper for `cards` and 4% across regions, and the nodes as a whole are not. **Most of what the hints save comes back in giving them.** We had expected them to save half of the 13%.

## Options that were not built
| option | why not |
|---|---|
| Holds and captures as rows of a section | It needs a plan in each row and in each credit, and so a new format. It is the way to three times for `cards`. |
| Declines as columns | Their functions have about 1.5% of `peak`. |
| Read a slice only once it is confirmed | One pass would do. But the leader's own commits of those 60 ms would then make the read move up. |
| Ask the third region's follower only for slices with a busy wallet | It saves two of a far slice's seven messages. A wallet that turns out to be busy would then wait a round trip more. |

## What stands in the way
A front sends each far group a slice and a round in every batch, which we count at about four million messages a second in the main job. An owner sends each participant credits and commits, and gets votes.
Both grow with the square of the groups, and no prefetch changes that. The cure is to address a lane or a node and not a group: one log for each lane, or one round for all of a node's leaders.

On three nodes, a transfer and its read still cost the front and the leaders about 2 µs, against 0.7 in the prototype. We found no single cause worth over half a percent. The busiest lane was not made lighter.
