# Relays that lacked a new epoch joined nodes whose files had parted

**How it showed.** Two nodes whose cluster files [give one number to different nodes](parted-twins.md) must exchange no frames. Through relays they could.

**The cause.** A relay that lacks both new nodes agrees with each, and passed a frame on unless it knew that its next neighbour had another file.
It did not know that of a second relay that was behind too. Nor of a receiver that had sent it nothing since its file changed.

**The fix.** A relay passes nothing on from a neighbour whose file has more nodes than its own, and asks that neighbour for the file. Each node on a frame's way has then compared the last one's whole list with its own, and the last relay has compared both ends'.

**What it costs.** When a node is added, a relay drops the frames of neighbours that got the file first, until it has it too. They are sent again, or take another way.

**The test** is `a_relay_that_is_behind_passes_nothing_on_until_it_has_the_file` in `crates/node/src/peers/tests/editions.rs`.

**The test once failed on a busy machine**, by a fault of its own. When a receipt from the relay is 300 ms late, the sender calls the receiver itself. The receiver had just started, so it rightly
took no frames until it had the caller's file, which the test never gives it. Holding the relay's receipts back for half a second showed that. Now the receiver is past its start and the sender's own link to it is cut,
so only the relay can deliver, and the test passes with the receipts held back too.
