# Which HTTP/2 serves the API

## The problem
With 1,000 unary callers at `4c8d2236`, a call took about 43 µs on the API threads and 38 in the load generator, on a busy machine. The kernel had two fifths of each.
Of the rest, `h2` itself had a third. With the maps of headers, shared buffers, copies and allocations that its interface needs, it had over half.
Each caller has a connection of its own, so every call finds that connection's state cold, and costs about as much as the cache lines that it touches.

`h2` also does not say what memory it keeps. So the node [parsed every frame a second time](pinned-frames.md), to guess at that.

## The options

| design | result |
|---|---|
| `h2`, driven from one task, with no task for a short call | What we had. See [unary-calls](unary-calls.md) |
| An HTTP/2 and HPACK of our own, with no I/O and no unsafe code | The bound on what can be saved. It is in `9a9eb549`, and was taken out: the port faces strangers, and only we would look for its faults |
| **nghttp2**, which curl, Apache and Node.js use, behind a safe interface (`crates/http2`) | Kept |

nghttp2 hands over each header as two slices, so the node copies the four that it needs and builds no map. It allocates through us, so a connection is charged for exactly what it keeps.
The second parser is gone, and so is the rule that closed a connection after 30,000 cancelled calls.

## What it costs
- The port now runs C, and the interface to it is unsafe Rust: `session.rs`, `callbacks.rs` and `heap.rs`. The build already needed a C compiler.
- Three of the library's defaults are changed, each with its reason in the code. Its limits on resets and on stray frames would close an honest connection whose deadlines expire together.
  And it gives back room only when half the connection's window is free, so one stream that stalled with the other half would have stopped the rest.
- Data that a call has not read is dropped when the call is cancelled. Before, it could still be acted on. Either way the caller does not know the outcome.
