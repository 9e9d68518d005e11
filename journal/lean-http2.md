# Which HTTP/2 serves the API

## The problem
With 1,000 unary callers at `4c8d2236`, a call took about 43 µs on the API threads and 38 in the load generator, on a busy machine. The kernel had two fifths of each.
Of the rest, `h2` itself had a third. With the maps of headers, shared buffers, copies and allocations that its interface needs, it had over half.
Each caller has a connection of its own, so every call finds that connection's state cold, and costs about as much as the cache lines that it touches.

`h2` also does not say what memory it keeps. So the node [parsed every frame a second time](bugs/pinned-frames.md), to guess at that.

## The options

| design | result |
|---|---|
| `h2`, driven from one task, with no task for a short call | What we had. See [unary-calls](unary-calls.md) |
| An HTTP/2 and HPACK of our own, with no I/O and no unsafe code | The bound on what can be saved. It is in `9a9eb549`, and was taken out: the port faces strangers, and only we would look for its faults |
| **nghttp2**, which curl, Apache and Node.js use, behind a safe interface (`crates/http2`) | Kept |

nghttp2 hands over each header as two slices, so the node copies the four that it needs and builds no map. It allocates through us, so a connection is charged for exactly what it keeps.
The second parser is gone, and so is the rule that closed a connection after 30,000 cancelled calls.

## What it gains
CPU for a call, in µs, from `perf` at 50,000 calls a second from 1,000 callers. These are single runs on a very busy machine, built without link-time optimisation.

| | API threads | of that, the kernel | generator |
|---|---|---|---|
| `h2` | 45 | 17 | 41 |
| our own | 33 | 18 | 29 |
| nghttp2 | 36 | 17 | 34 |

The last row also has two small savings that were not measured alone: fewer lists for each submission, and no poll of a connection's closing for each call.

On a quiet machine of 32 cores, `d5a47a34` and the same with these changes took turns, for 3 s a case. No request was missed, and every answer was right.

| case | before | after |
|---|---|---|
| 64 callers, a second | 27,100, 29,300, 27,900 | 31,800, 31,800, 30,400 |
| 1,000 callers, a second | 128,700, 136,100, 126,600 | 133,800, 137,600, 123,000 |
| their servers' cores | 10.4, 10.3, 9.8 | 10.4, 9.4, 10.5 |
| their generator's cores | 7.1, 7.3, 7.1 | 6.5, 6.4, 6.4 |

**Our guess was wrong that a call's CPU limits 1,000 callers.** They get their number divided by the latency, which stayed at 7.4 ms with half the cores idle.
So we tried not to count them towards the node's period, by raising `FEW_CALLS` from 128 to 1,024.

| 1,000 callers | a second | servers' cores | p99, ms |
|---|---|---|---|
| as it is | 133,800, 137,600, 123,000 | 10.4, 9.4, 10.5 | 11, 11, 13 |
| not counted | 137,300, 146,700, 153,200 | 15.1, 15.6, 16.2 | 15, 15, 15 |
| that, with a thread for 64 connections and not 128 | 153,400, 143,900, 161,700 | 15.7, 15.0, 16.3 | 13, 16, 13 |
| not counted, with 8 generator threads and not 16 | 168,400, 168,500, 168,900 | 17.5, 17.1, 17.4 | 13, 15, 13 |
| an open loop of 150,000/s, as it is | | 12.4, 12.2, 12.7 | 20, 19, 24 |
| the same, not counted | | 16.3, 15.3, 14.8 | 44, 36, 33 |

None was kept: a tenth more calls cost half as much CPU again. 350,000/s needs a latency of 2.9 ms under that load, and so cheaper rounds in the lanes.

## Batched calls
The client now fetches an item into the cache before its answer is handled, which took that step from 0.39 to about 0.1 µs for a transfer and its read.
The generator does the same for its bits of wallets (0.22 to 0.06 µs). Drawing Zipf's ranks from bands saved only about 0.02 µs. These are from one profile each, at 400,000/s.

| `peak` at 600,000/s with 4M wallets, on the quiet machine | generator's cores | servers' cores | p99, ms |
|---|---|---|---|
| before | 2.83, 2.85, 2.78 | 12.0, 11.6, 11.4 | 18.1, 18.5, 19.9 |
| after | 2.63, 2.62, 2.61 | 11.6, 11.4, 11.3 | 18.1, 18.2, 19.2 |
| after, with `--senders 2` and not 4 | 1.70, 1.66, 1.62 | 10.5, 10.2, 10.4 | 19.4, 19.1, 18.7 |

So at both ends most of the cost is for each message and wake-up, and not for each item. The default stays: two senders are each 83% busy, and would be the limit on a slower host.

## What nghttp2 costs
- The port now runs C, and the interface to it is unsafe Rust: `session.rs`, `callbacks.rs` and `heap.rs`. The build already needed a C compiler.
- Three of the library's defaults are changed, each with its reason in the code. Its limits on resets and on stray frames would close an honest connection whose deadlines expire together.
  And it gives back room only when half the connection's window is free, so one stream that stalled with the other half would have stopped the rest.
- Data that a call has not read is dropped when the call is cancelled. Before, it could still be acted on. Either way the caller does not know the outcome.

## What an attack found
The library goes through every open stream for each `GOAWAY`, and for each window in a `SETTINGS`. With 4,096 calls open, 190 KB of the first held the thread for 285 ms, and of the second for 31 (one run, in the test build).
More than eight such frames between two writes now end the connection. Resets and stray frames need no limit: each costs the same however many streams are open, and a cancelled call stays charged.

Reading found nothing else. It followed each callback's pointers, the counts of unread bytes and memory through resets and closing, padding, refused streams, repeated trailers, headers that HPACK multiplies, and a caller that never reads.
All that a caller can make the library keep is charged within one portion. The four unit tests that were removed tested only the estimates of `h2`'s memory.
