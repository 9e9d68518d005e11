# Clients for Python, Go and Java

**The problem.** Python made a gRPC call for each transfer, about 1,900 a second, and hung in a forked worker. There was nothing for Go or Java.

**One retry loop for both Python clients.** The blocking client runs the asyncio one on a thread. The other way round, a thread for each call, cannot batch cheaply.
The hop costs a caller that sends one transfer at a time up to a third.

**`h2` in place of `grpcio`.** The threads of `grpcio` do not exist in a forked child, and its asyncio half does not support a fork at all. Detecting the fork could only have turned the hang into an error,
and gunicorn forks after it has loaded the application. gRPC on `h2` is under 300 lines, and the child just starts a new loop. It keeps the parent's objects alive, since closing them would
take the parent's sockets out of the epoll set that both share. `grpclib` would also have done, and was not tried.

**A call for each batch, or a stream.** A call needs no table of tags that outlives it, and always has the current token. Go and Java do that. In Python a call cost about 1 ms of CPU, mostly for its headers.
A stream that lives for 250 ms keeps both gains. Transfers a second, on four cores shared with three nodes, on a busy host, three runs each:

| | 0.1.0 | a call for each batch | a stream for 250 ms |
|---|--:|--:|--:|
| one at a time | 333 to 712 | 274 to 402 | 426 to 524 |
| 32 threads | 1,359 to 2,022 | 1,794 to 2,096 | 2,519 to 3,073 |
| 2,000 tasks | | 24,919 to 43,357 | 29,831 to 38,654 |
| `transfer_many` | | 44,938 to 80,481 | 57,136 to 62,435 |

The first column has six runs, alternated with the others. The two new columns were measured minutes apart, under different loads, so only the row of threads shows a sure gain.
`transfer_many` takes about 14 µs of CPU for each transfer. It is faster than tasks because it makes no task or future for each.

**What a failure looks like in a list.** The first version put exceptions among the outcomes, and an exception is true, so `if result: ship()` shipped unpaid goods. Making exceptions false
breaks `concurrent.futures`, which tests them for truth. So there is `Failed`. For the same reason a decline is an error in Go and Java: no error means that the money moved.

**Left out of the thin clients:** Rust's pacing of a backlog under lasting overload. They back off within the same budget, and wait until their deadline.

**`import`** sends a row once the earlier rows on its wallets are decided, and keeps no file of its progress, since a resend has the first outcome. 300,000 rows on 100,000 wallets took 2.7 s.
3,000 rows from one payer took 3.8 s. Letting credits to one wallet overtake each other would be faster, and would break the order that a statement shows.
So it only says when 5,000 or more rows must go in turn, and names `--any-order`.

**A recorded request must come back whole.** Go and Python had no field for a capture's own owner, so a lookup or the feed gave its request with the hold's owner. Sent again, that was a new capture.
The conformance suite now sends such a request again through every client.

**Go spent as much CPU on a transfer as Python.** Each try had a goroutine, two channels and a timer that fired at once, and 4,096 requests all selected on the channel that closes the client.
A batched try now ends by a callback, and only a request with no open try watches that channel. 200,000 transfers took 4.1, 4.1 and 4.5 s of CPU before, and 2.9, 3.2 and 3.3 s after, in turn on a busy host.
The parts were not measured apart. What is left is mostly a context, a timer and a goroutine's wake-up for each transfer. One dispatcher, as in Rust, would remove those, and was not built.

**Python's profile is flat:** about 15 µs to send a transfer, and 9 to decode an event. Two small changes to the checks of a transfer gained nothing that could be measured.
So one Python process cannot follow a feed of 120,000 events a second, and needs partitions.
