# A stranger could run a node out of memory

**How it showed.** A caller with no token sent 26 KB on each of about 3,000 connections, and a node with 4 GiB died. Each connection cost 1 MiB, where about 64 KiB is promised.

**The cause.** A stranger's bytes and calls were counted beneath TLS, and HTTP/2 acted on a whole TLS record before anyone looked. It remembers a stream for each frame that it
rejects, and such a frame never became a call. Its tables never shrink, and a stranger's memory is charged to no token.

**The fix.** The connection now follows the frames above TLS (`crates/node/src/service/frames.rs`), and gives HTTP/2 a stranger's frames only up to the end of the next call, or 16 at a time.
The call is denied before more is read. Every stream that HTTP/2 remembers counts as one of the stranger's 64 calls.

A stranger can still hold over 100 KiB with headers that it never finishes. So one that has sent over 4 KiB or 16 frames, or has had a call fail, is *costly*, and a port keeps only 1,024 of those.
The oldest from the most crowded address gives way. The socket's buffer of 64 KiB is now made only for a known caller, and only while that has much to say.

**What it costs.** When more than 1,024 clients have a wrong token, the oldest lose their connections before their 30 s are up. A connection's first call always waits in a task for its message.
The count of streams comes from the `unstable` feature of the `h2` library, so an upgrade of that may need a change here.

**The tests** are `frames_that_never_become_calls_cost_a_stranger_no_more_memory_than_calls` and `only_so_many_strangers_stay_after_a_call_has_failed`, in `crates/cli/tests/cluster/strangers.rs`.
