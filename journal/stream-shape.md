# The shape of the stream that carries transfers and reads

## The problem
The long-term goal is a million transfers a second with a read beside each. The cost target of 8,000 transfers a core-second leaves
125 µs for everything that a transfer and its read cause on three replicas. The API should take a small part of that.

All figures are from `cargo run --release -p meridian-client --example stream_cost`: the real client, without TLS, against a stand-in
that holds each batch for 2 ms. They are CPU time. The 32-core machine was busy with builds (load 15 to 70), so ranges over the runs are
given, and the latencies only show trends.

## A call each, or batches
| | client | node |
|---|---|---|
| unary `Transfer`, 128 at once | 9 to 15 µs | 17 to 25 µs |
| stream at 240,000 items/s | 1.0 to 1.4 µs | 0.8 to 1.3 µs |
| stream at 1,000,000 items/s | 0.4 to 0.8 µs | 0.2 to 0.5 µs |

Two unary calls would take a third of the 125 µs. The unary calls stay, for simple clients. Transfers and reads share **one** stream,
because most of the cost at our rates is for each message, not for each item: two streams would double the messages.

## Rows or columns
For a two-leg transfer in a batch of 200, decoding and `Transfer::new` included:

| | bytes | encode | decode |
|---|---|---|---|
| a message for each transfer | 79 | 74 to 109 ns | 94 to 145 ns |
| packed fixed-width columns | 65 | 30 to 38 ns | 60 to 82 ns |

We expected rows to be several times worse, with their allocation for each transfer's legs. They are not: columns save about 0.1 µs a
transfer, both ends together. We had chosen columns before measuring, and keep them since they are cheaper and only two files of code see
them, but rows would have done. Answers in columns also let a thousand refusals share one `Failure`.

## Linger
A batch goes at once to a node that owes nothing. Otherwise batches to a node are at least the linger apart. At 240,000 items/s, in five runs:

| linger | node's cost an item | median latency, with the 2 ms |
|---|---|---|
| none | 1.6 to 2.1 µs | 2.9 to 3.2 ms |
| **500 µs** | 0.8 to 1.3 µs | 3.3 to 3.6 ms |
| 2 ms | 0.6 to 0.9 µs | 4.6 to 4.8 ms |

500 µs gets most of the saving for 0.4 ms. Our first stand-in answered at once, and linger then made no difference at all: a node that never
owes anything is always sent to at once.

## A pipeline that fell behind stayed behind
At 1 and 2 million items/s some runs had a median of hundreds of milliseconds, and the client's cost an item *rose*, although its batches
were larger. We first blamed page faults. `perf` showed the time in the three places that touch an item's slot. The slots came from a free
list, which scatters a batch over a table of about 100 MB once the backlog has filled. Dealing them in address order instead cut the cost,
in runs at 2 million/s with a median over 100 ms, from 710 to 900 ns (commit 0e6a9e0) to 420 to 550 ns. One pipeline is still at its limit near 2 million
items/s, so use several.

## Routes: hints in answers, or a call
Hints in the answers would need every reply to carry its leader from the engine to the stream. A wrong guess only costs a hop, so instead
the client starts from the placement in the cluster file and asks `Routes` of one node at a time, at most ten times a second in all. With
hundreds of nodes in use, it may take many seconds to learn of a moved leader. That has not been measured.
