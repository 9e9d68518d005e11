# Strangers kept new payers out

**How it showed.** A caller with no token opened thousands of connections, and then sent 62 calls on each, whose headers were 480 references of one byte. For over 10 s no new payer could reach any node.

**The cause.** Only the bytes on the wire were limited, and these decoded to milliseconds of work for each connection. All strangers share one thread, in the order of their waking.
A payer is a stranger until its first call, so each step of its handshake waited for the whole crowd.

**The fix** has two parts. A stranger may send 1,024 header fields in all, which is 32 KiB as HPACK counts them. That alone would leave the crowd other ways to spend time.
So strangers also take turns (`crates/node/src/port/turns.rs`). They wait in lines by address, and only one of each line is in the thread's queue.
Those whose handshake is unanswered, the plain ones and the [costly](stranger-memory.md) ones have separate lines. Among the first the newest goes first.

We also tried 7,000 to 12,000 connections that all send a TLS greeting at once, on a busy machine. A new payer used to wait 17 to 18 s, and now waits under 0.1 s, from the crowd's address or another.

Two first attempts failed under a flood that did not end. A connection got its handshake without a turn when it was new, and again when it was told to close. Both now wait or go without.
Then the node accepted the flood as fast as it came, and a payer at the same address never got a turn. So if the crowded address is one of the last 256 from which a payer has called, the node accepts no faster than it answers.

**What it costs.** Each step of a handshake takes one more round of the thread's scheduler.

**What is left.** [Floods of greetings that do not end](greeting-floods.md) have a page of their own.
There are 32 lines of each kind, chosen by a keyed hash, so a flood from many addresses shares a line with every address that is not familiar. A handshake took over a millisecond, most of it for the curve P-384, which has since gone.

**The tests** are `a_strangers_headers_count_as_they_are_decoded`, in `crates/cli/tests/cluster/strangers.rs`, and the one beside the lines.
