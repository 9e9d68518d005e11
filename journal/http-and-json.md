# The API as HTTP and JSON, and a TypeScript client

## The problem

A wallet app was built on 0.4.0 as a new user would. From curl, only a hand-framed protobuf call worked. From Node, raw gRPC
reported a decline as a successful call, the protobuf library sent `19.99*100` as 1998, and 100,000 transfers took 23.6 s against Go's 1.9 s.

## Where to serve it

| option | verdict |
|---|---|
| A gateway process that merges calls into `Exchange` | Not built. It is a hop and one more thing to deploy, and the node's limits would see one caller. |
| The console's port | Not built. It has 1,024 places, one thread, and is meant to be open to people who must not pay. |
| The API port | Chosen. Strangers, tokens, memory and threads are already bounded there. |

curl offers HTTP/2 and HTTP/1.1 together. My first plan was to have the port prefer HTTP/1.1 and keep JSON off HTTP/2. But some gRPC
stacks offer both too, and would have broken. So JSON runs on both, with one handler and two short adapters.

## How to translate

| option | verdict |
|---|---|
| Handlers and structs for each call | Not built. A new field would be written three more times: in, out and in the description. |
| Protobuf's own JSON mapping, by `prost-reflect` or `pbjson` | Not built. An id would be `{high, low}`, a leg without its wallet would pay wallet 0, a number that its sender had rounded would be taken, and a decline would differ from a success only by a field's presence. |
| One pass between JSON and the wire format, led by the descriptors | Chosen, at about 1,200 lines with the description. A new field needs none. |

The message then takes the same way as gRPC's, the short one included, so there is one set of limits and batches.
While this waited to be merged, another change added a call. The test that every call has a route failed, and one row mended it.

A batch with one decline gets 402 and not 207, because `response.ok` is true for a 207. Since every write has an id, a middleware that resends a whole batch after a 5xx does no harm.

## What went wrong

- curl 7.88 lost 2 of 8 answers of 401 over HTTP/2. The node answered before the body had come, and then reset the stream with `NO_ERROR`, as the RFC allows. It now reads the rest of the body first.

## Measured

Three nodes and the load shared three cores of a busy host, in the tests' profile. `bench --workload uniform --callers N` sent gRPC, and `wrk` sent JSON over HTTP/1.1, both with TLS and to 100,000 wallets. They ran in turn, three times.

| | gRPC | JSON |
|---|---|---|
| One caller, median | 3.20, 3.25, 3.25 ms | 3.15, 3.17, 3.60 ms |
| 1,000 callers, transfers a second | 26,400, 27,300, 27,100 | 26,300, 25,000, 24,900 |
| The nodes' CPU for each of those | 71, 69, 69 µs | 61, 66, 61 µs |

I had guessed that JSON would cost the nodes a third more. It cost no more, probably since HTTP/1.1 has no frames, header tables or trailers. `wrk` checks only the codes, and got none but 200.

Large requests went from Python to `meridian dev`, on the same cores:

| | time |
|---|--:|
| 100,000 transfers, in 25 batches one after another | 1.1 s |
| A transfer of 1,000 legs, median | 6.5 ms |
| 10,000 balances, median | 5.4 ms, and 29 ms right after payments, where `wide_reads` is four times stricter |
| A journal of 100,000 commits | 324 and 245 ms, against 277 for the command |

61,000 requests with random faults in them each got an answer in JSON, and none a 500 or 504. Java, Go and Node's own HTTP clients read the answers too.

## The client

It speaks gRPC over `node:http2`, and not JSON. That gives it columns, the nodes' `Failure`, and the shared suite's stand-in. `@grpc/grpc-js` was not tried: a call here is one message out, and its own reconnecting would hide whether a try had left.
The retries are a port of Go's. A request is a small state machine with one timer, since a promise and a race for each try would be most of its cost.

On the same cluster, in turn, in milliseconds:

| | Go | TypeScript |
|---|---|---|
| 100,000 transfers | 1,428, 1,299, 1,452, 1,594 | 1,774, 1,421, 1,456, 1,376 |
| One transfer, median | 6.0 | 6.7 |
| 1,000 legs, median | 6.2 | 8.0 |
| 10,000 balances, median | 5.8 | 9.0 |
| A list of 101,201 wallets | 62, 63, 52 | 119, 169, 114 |

The nodes were the limit in the first row. The client itself used about 1.5 s of CPU, nearly all on one thread, and Go 1.8 s on several. So with idle cores and faster nodes the gap will be wider than here.
A quarter of that time was the collector's, and under a tenth the generated encoder's, which I had expected to have to replace.

## Every interface, on 32 cores

`clients/conformance/check --timings` now has a column for HTTP. These are some of its 42 rows, in milliseconds, with fewer repeats than it makes by itself.
The host's load average was 60 to 420. Go and TypeScript ran in turn, as did Java and Python, and HTTP and the commands, so compare only within those pairs.

| | Go | TypeScript | Java | Python | HTTP | commands |
|---|--:|--:|--:|--:|--:|--:|
| One transfer | 7.4 | 6.0 | 7.9 | 6.9 | 4.1 | 25 |
| 100,000 transfers | 1,055 | 1,212 | 979 | 2,654 | 1,116 | 11,789 |
| 100,000 with keys | 1,361 | 2,599 | | | 1,372 | 771 |
| Raising a hold | 4.7 | 4.3 | 6.1 | 6.7 | 4.3 | 22 |
| A capture with a tip | 4.9 | 5.3 | 5.4 | 6.8 | 3.9 | 23 |
| 100,000 captures of one wallet's holds | 5,362 | 4,670 | 5,153 | 7,595 | 5,900 | |
| 1,000 lines of a statement, with details | 15 | 18 | 19 | 17 | 20 | 30 |
| Opening 10,000 names | 144 | 160 | 149 | 171 | 121 | 221 |
| Finding one operation | 9.1 | 12.1 | | | 8.0 | 27 |
| Finding 100,000 | 1,799 | 2,310 | | | 2,594 | 1,557 |
| A feed of 100,000 events | 391 | 936 | 268 | 1,701 | 3,220 | 400 |

The run of Java and Python was cut short. The commands' 100,000 transfers are an import that keeps each wallet's order, and those with keys have `--any-order`.
The widest gap that is left is the feed over HTTP. That time includes Python's parsing of each line, and was not split.

`checkers/integrations/run --timings http` compared unary calls twice, each side on a new cluster:

| | gRPC | JSON |
|---|---|---|
| One caller, median | 4.26 and 4.09 ms | 3.25 and 4.94 ms |
| 1,000 callers, transfers a second | 46,300 and 34,800 | 31,600 and 35,400 |

The noise is larger than the 0.5 ms that is asked, so the first row decides nothing.
