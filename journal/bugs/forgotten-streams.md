# A caller that left could abort a development build, and HTTP/2 kept its cancelled calls

**How it showed.** Nodes built for development aborted now and then, with `assertion failed: self.slab.is_empty()` in the `h2` library, when a caller left with calls under way. Release builds never did.

**The cause.** The feature of `h2` that lets us count its streams also turns on an assertion, that none is left when a connection's state is dropped.
One is left if its call is cancelled while its answer waits for room in the connection's window. When room comes, the library takes the stream out of that queue and does not free it.

So the assertion had found a real leak, though only for as long as the connection lasts. Each such stream is charged about 1.6 KiB.
After about 70,000 of them the connection would have had all its calls refused as `connection_memory`, without being closed.

**The fix.** The library's assertions are off in `Cargo.toml`. A connection on which it remembers over 32,768 streams is closed, which is more than calls that are alive can account for.

**What it costs.** A client that has cancelled so many calls behind a full window must connect again, and its unanswered transfers are unknown.

**The tests** are in `crates/cli/tests/cluster/unary.rs`. `callers_that_leave_with_calls_under_way_end_no_node_and_leave_no_memory` fails with the assertion on, and checks by resident memory that nothing outlasts a connection.
The other is `a_connection_is_closed_before_its_cancelled_calls_leave_it_no_memory`.
