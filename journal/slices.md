# Reads as slices, and transfers as sections, at the front

**The problem.** Every small read was a call of six cache lines, with a message and an answer for each of its groups. Each of those passed through the inbox, the checks for paging and bulk, the group and the leader by itself.
Half of all reads then waited for a claim, each in a queue of its own. The profile was flat, since a dozen stages each handled every row.

All figures are by [the meter](meter.md): instructions for a transfer of `peak` and its read, on three nodes, at 600,000 a second.

## Reads

The reads that start in one turn of a lane are a *batch* (`engine/src/front/reads`). It has one stamp, one place at the gate, and one *slice* for each group. A wallet that several reads name is in it once.
The leader takes one pass over the slice (`commit/src/leader/reads/slices.rs`), and answers the wallets that nothing holds up as soon as its term is confirmed.
Blocked wallets stay in the slice, and are looked at after each event. After 24 looks or two ticks they wait singly, where waiting costs nothing. A read leaves as soon as its own wallets are answered.

| change | instructions | gain |
|---|---|---|
| Before | 57,994 | |
| The three changes below | 48,414 | 16.5% |

They were measured together. This split is from the two profiles, by function:

| change | about |
|---|---|
| Batches and slices, with the reads kept as columns from the stream to the lane | 6,300 |
| The stream's columns are copied whole (`api/src/columns.rs`). The library read them a number at a time, through a buffer that checked its bounds for each. | 1,300 |
| The arithmetic of times is marked for inlining. **A release build did that already,** so this only makes the meter truer. | 2,000 |

So slices themselves save about 11%, and 13% with the columns, where the plan had hoped for 15 to 22. The reason is that reads were only about a sixth of the instructions, and not the 21 to 31% that they had been of the time.
The meter does not count their cache misses: a call and its messages were some 20 lines, and a read in a batch is about 3.

**An answer says how long its balance holds** (`models/slices.pml`). A strong read whose one wallet moved up used to ask its other groups again. Now it does so only if another wallet's balance may have changed by then.
The meter's network is too quick for any read to move up, so it does not show that gain.

| option | why not |
|---|---|
| Answer a slice at one timestamp, once all its wallets are free | One busy wallet would move the whole batch up, and a stopped payer would block it. |
| Let every blocked wallet wait singly at once | A third of the reads have one, so that would have kept most of the cost. |
| Tell the front which wallets are blocked, and let it ask again | Across regions that is another round trip, and the second question waits for later Prepares. |
| One record of admission for a batch | Each read counts against its own slowest group, so the loop over rows stays. With the last token's share kept at hand, it is about 80 instructions a row. |

The table by which calls shared a question is gone. Wide reads, and reads of the past, are calls as before.

## Transfers

A plain transfer of up to 16 legs is checked where it lies in the stream's columns, and goes to its lane as a row (`model/src/small.rs`). The lane packs it into the turn's section for its owner's group (`engine/src/front/transfers.rs`).
A section has one stamp and one place at the gate. A row takes one cache line where a call took six, and its outcome leaves without a call. Hasty and witnessed transfers have separate sections.
Any other answer unpacks that row alone, into the call that it would have been. In `peak` that is 3.7%: the hasty ones that are to be declined. A section that has had no answer is sent again whole, so it waits for a new leader as columns.

| change | instructions | gain |
|---|---|---|
| Sections as far as the owner's leader, which unpacks every row and answers each singly | 48,101 | 0.6% |

**By itself it gains next to nothing.** The leader spends on unpacking what the front has saved. It is what lets the leader work by section.
Admitting and packing still take about 700 instructions for a transfer and 600 for a read, where the plan had 150 or so. That is a row at a time through the clock, the deadline, the window and the groups of its wallets.

| option | why not |
|---|---|
| Name a row by its section and its place, as a slice's wallets are | A row that is unpacked must keep its id, since a leader remembers by it what it has rejected. And a late outcome would have 10 bits less to tell it from a new call's. |
| Give a section the latest deadline of its rows | A leader could start a row after its own. It has the earliest. |
| Unpack a row that has to wait for the clocks | At light loads that is every row. |

One fault was found by reading. When one row expired before its section had a stamp, the others were unpacked and lost their place in the line for a witness.
An independent test found another: a transfer with 1 ms left got the 20 beside it sent back, and paused the lane's haste. Rows now share a section only if their time left is within a factor of two, or over a second.
