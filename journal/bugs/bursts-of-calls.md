# Short calls that began together all went the long way

**How it showed.** When 300 transfers began at once on one connection, each was charged as a long call, at 20 KiB or more in place of 4. The test that showed it had been changed to begin them one at a time.

**The cause.** A client sends the headers of all such calls first. A call took the [short way](../unary-calls.md) only if its message had come with its headers.

**The fix.** A payer's `Transfer` or `Balances` now waits for its message in a small task, and goes the long way only if that proves long, limited or faulty (`await_message` in `crates/node/src/service/mod.rs`).
Its deadline and its time to finish the message still run from its headers.

HTTP/2's table of received frames grew to hold the whole burst, and never shrinks. So the library is now given at most about 64 frames at a time, where a single read could bring thousands.

**What it costs.** Small frames are handed to HTTP/2 in more and smaller reads, and one busy connection leaves its calls at the desk in smaller batches. We have not measured that.

**The test** is `so_are_short_calls_that_begin_together`, in `crates/cli/tests/cluster/unary.rs`. It now also demands that the connection is still open when its memory has gone back.
