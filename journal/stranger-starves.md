# Strangers kept new payers out

**How it showed.** A caller with no token opened thousands of connections, and then sent 62 calls on each, whose headers were 480 references of one byte. For over 10 s no new payer could reach any node.

**The cause.** Only the bytes on the wire were limited, and these decoded to milliseconds of work for each connection. All strangers share one thread, in the order of their waking.
A payer is a stranger until its first call, so each step of its handshake waited for the whole crowd.

**The fix** has two parts. A stranger may send 1,024 header fields in all, which is 32 KiB as HPACK counts them. That alone would leave the crowd other ways to spend time.
So strangers also take turns (`crates/node/src/port/turns.rs`). They wait in lines by address, with the [costly](stranger-memory.md) ones in lines of their own, and only the first of each line is in the thread's queue.
A newcomer then waits for one step of each line, and for the plain strangers in its own.

**What it costs.** Each step of a handshake takes one more round of the thread's scheduler.

**What is left.** There are 32 lines of each kind, chosen by a keyed hash. A crowd from the payer's own address or line, or from many addresses, still delays it by a handshake and a first call for each connection.

**The tests** are `a_strangers_headers_count_as_they_are_decoded`, in `crates/cli/tests/cluster/strangers.rs`, and the one beside the lines.
