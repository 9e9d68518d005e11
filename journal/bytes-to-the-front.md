# From a stream's bytes to the front, and back

## The problem
At 600,000/s the threads that serve the API took 3.5 µs for a transfer and its read, and the front about 1.4 more. A prototype took 0.2 for both.
The samples lay on first touches. A request crossed cores as 100 bytes in four lists, and took a cache line at a random place of a table. A reply was built as an effect, moved to a list, and taken apart again on another core.
Each message of 40 items allocated a dozen columns.

## What was built
- **Requests cross as one buffer** (`model/src/small.rs`). The stream spells a transfer's content once, and the front copies those bytes into the section. Deadlines are written only where they change, and are worked out once for each such run.
- **A row is named by its section and its place.** So its state lies beside its neighbours', a confirmation looks up the section once, and the column of calls takes no room.
- **A batch of reads keeps apart** the few bytes that an answer follows, and the balances and tickets that are needed only once.
- **The two usual replies are words** (`model/src/replies.rs`), from the front to the stream's encoder.
- **A thread keeps its columns** for its next messages (`api/src/spares.rs`).

[Slices](slices.md#transfers) had turned down naming rows by their places, for two reasons. An unpacked row now goes on asking under the row's id.
And a section is found by a hash of the id's other 54 bits, so a late outcome is no likelier than before to meet a new row.

## What it gains
`peak` at 600,000/s on 10M wallets, with 3 lanes and 9 groups, on a quiet machine of 32 cores. The builds took turns, for 12 s each. Figures are µs for a transfer and its read, by `perf`.

| | before | after |
|---|---|---|
| The front, with the lane's handing over of replies | 0.88, 0.92, 1.02 | 0.64, 0.83, 0.68 |
| API threads, outside the kernel | 1.24, 1.22, 1.31 | 1.04, 1.18, 1.04 |
| API threads, in the kernel | 0.93, 0.94, 1.00 | 0.89, 0.99, 0.94 |
| All else, which did not change | 10.7, 10.9, 11.6 | 10.2, 12.5, 10.6 |
| The nodes' cores | 8.51, 8.53, 9.08 | 8.01, 9.33, 8.21 |

The host was busier in the second run after, as the unchanged code shows. Against that code, the front is 25% cheaper and the API 14%.
These are the parts, in ns, from one pair of clusters that ran side by side at 150,000/s on a busy machine:

| change | where | before | after |
|---|---|---|---|
| One buffer, and rows side by side | taking requests | 370 | 170 |
| Rows by their places | confirming | 117 | 38 |
| Reads kept apart | answering slices | 272 | 244 |
| Replies as words | handing over, and packing | 185 | 145 |
| Kept columns | the allocator on the API thread | 108 | 69 |

A reference of 24 bytes took a transfer from 19.9 to 22.9 µs, or 1.15 times. That is one pair of clusters side by side at 80,000/s, on an overloaded machine, where the cost of each round hides some of the difference.

Two later changes **have not been measured.** The front now fetches what answers will touch with loads, since this processor drops a long burst of hints.
And a plain transfer with keys or metadata, which comes as an operation, is packed by its stream like any other.

## A section that is partly answered
Such a section was unpacked whenever a sweep looked at it, which is after about 100 ms or at any change of any route. On 18 machines in three regions 23% of all transfers were unpacked, and this is the likely cause.
Its unanswered rows now stay packed, and are sent again as a smaller section when they are due. A story checks that. The gain across regions has not been measured.

## The load generator
It took 4.3 µs for a transfer and its read, of which 1.4 were the kernel's, and no function had 7%. A power was worked out for every draw of a rank, because the compiler had moved it in front of the test that should spare it (0.10 µs).
The client wrote a batch's columns a number at a time (0.08), allocated them anew (0.07), and ordered a group's followers for every item (0.03). Those are gone, but the generator was not timed again.

Sending fewer and larger batches would save more, at both ends. It was left alone, since it would change the load by which the nodes are measured.

## What stands in the way
The aims were 0.5 µs for the API and 0.6 for the front. The front is near its aim, and **the API takes four times its own.** Nearly half of that is the kernel's, for 1,600 wake-ups and about 10,000 messages a second on each node.
To check and pack the rows takes 0.14 µs, and to pack their answers 0.05. So the rest can fall only with fewer and larger messages.

## Wrong guesses
- *The API's cost is for each row.* Most is for each message and each wake-up, after which the thread finds its code and its data cold. No function has a tenth of it.
- *Admission needs one record for a batch.* Deciding and finishing take 29 ns for two rows, since their state stays in the nearest cache. So they still go by the row, and the rules of overload did not change.
