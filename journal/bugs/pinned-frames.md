# One connection could make a node keep any amount of memory

**How it showed.** An auditor stalled one stream, and then sent it one byte for every 8 KB that it sent to another. The node grew by 3.6 GiB while the connection was charged 16 MiB.

**The cause.** HTTP/2 cuts a frame's data out of the buffer that it read it into, so each waiting byte kept 8 KiB. The charge was a guess from the bytes that had not reached a call.
The same guess missed several other things. These are from the new tests, before the fix:

| what one token sent | what the node kept |
|---|---|
| 4,000 open calls, each with its path in a long frame | 281 MiB for one connection |
| Trailers on 4,000 stalled streams | 286 MiB for one connection |
| A frame of many small messages on each of 4,000 streams | 453 MiB for one connection |
| Calls without a token, on 25 connections that had shown one | 75 MiB, charged as 7 |
| A batch of invalid items on each of 40 connections, all answered | 211 MiB, charged as 124 |

**The fix.** Nothing waits in HTTP/2 that can be taken from it, and what must stay is counted.

- It is given at most about 64 frames or 256 KiB at a time. After each portion the data is copied into its call's inbox (`crates/node/src/service/incoming.rs`), which is charged by its capacity. Trailers are dropped, and a call gets a copy of its path.
- Its tables of streams and frames never shrink, so they are charged at the most that they have held (`crates/node/src/port/usage.rs`).
- A header such as `:path` keeps its buffer for as long as it is in HPACK's table. `service/frames.rs` follows that table without decoding any text, and those buffers are charged. Headers that would make the two tables differ end the connection.
- New calls and messages are refused at 112 MiB, and a connection that passes 128 MiB by any way is closed. An `Exchange` now asks for room for each batch's items, and waits while its own answers can make some.
- Replies that wait in a channel keep no spare room, and the HTTP port's pages are charged until they are sent.

We did not patch the library, which would have been exact, because a copy of it would miss its authors' security fixes.

**What it costs.** Every byte that a caller sends is copied once more, except in a payer's short calls, and every block of headers is scanned once more. A connection has 16 MiB less for new calls.
One that once had a burst of calls stays charged about 1 KiB for each.

**What is left.** The sizes of the library's entries are constants here. The tests compare the charges with resident memory, so they should notice if an upgrade changes them much.
What the allocator keeps of freed memory is [another matter](peaks-that-added-up.md).

**Since then** [nghttp2 has replaced that library](../lean-http2.md), and its memory is counted and not estimated.

**The tests** are in `crates/cli/tests/cluster/memory.rs`. The first is `a_byte_that_waits_does_not_keep_the_buffer_that_it_came_in`.
