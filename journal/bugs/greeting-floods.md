# A flood of greetings kept out a payer that the node had never seen

**How it showed.** After [strangers began to take turns](stranger-starves.md), an endless flood of TLS greetings could keep a payer at the same address out altogether,
unless a token had been shown from there since the node started. On the peer port no address ever counted as known, so the same held for every peer.
A flood from many addresses shared a line with every payer, known or not.

**The cause.** A flood from an unknown address was accepted as fast as it came, so that other addresses would get through the kernel's queue. The newest greeting is answered first, so an honest one was buried at once.

**The fix** is in `crates/node/src/port/turns.rs`. An address is *familiar* once a payer, an operator or a peer has called from it. An auditor's token does not count.
Familiar addresses have lines of their own. A flood from an unfamiliar one is held back in the kernel's queue for 0.4 s of every 1.7 s.
A payer that gets in then makes its address familiar, and from then on the flood is always held back, as follows.

**A flood from a payer's address** was at first held back in the kernel's queue too. One that never waited for its connections kept that queue full, and so kept out every address.
Now the port goes on accepting, and a crowd from a familiar address waits in a queue of its own (`screen.rs`). While 1,024 wait there, or a quarter of a small port, a packet filter on the listening socket drops that address's requests to connect.
One whose caller has left by its turn gets no handshake. So a flood must keep its connections open to keep the queue full.
And the curve P-384 is gone, with which a caller could make a handshake take over a millisecond. Every TLS 1.3 client has P-256.

We tried floods of about 10,000 to 17,000 greetings a second from a payer's address, which closed each connection at once or kept 900 or 5,000 open. Before, most callers from any address got no handshake within 4 s.
Now those from another address got one within 30 ms, and those from the flood's own within 1.2 s.

**What it costs.** While an unfamiliar flood is held back, new connections from other addresses wait with it, and some have to try again.
At a familiar flood's own address a caller may wait for 1,024 handshakes. Where the kernel refuses the filter, the queue is bounded only by the port's places.

**A flood that kept its connections open** kept that filter on, and so kept out every caller at its address, which behind a NAT is everyone. The filter cannot tell callers apart, but their greetings can.
The port now peeks at each, and an address has a queue for each fingerprint: the ClientHello's versions, length and cipher suites. A newcomer to a full queue is closed at once, in the accepting loop, and the other queues go on.
The filter comes on only after a whole queue's worth has been turned away without the kernel's queue ever being empty. A first try left it on nearly always: the runtime let that loop accept only 64 in a turn.
The cost is an accept, a peek and a close for each connection that the filter used to drop, which was not measured. A caller whose greeting looks like the flood's is now reset, where TCP used to try again for it.

**What is still wrong.** A flood that opens connections far faster than the node can answer them, and keeps thousands open, can keep out new connections from its own address if it copies their greetings, or is too fast even to accept. Those that are open go on.
Take two runs in which the same greetings come from one address, and the honest one is the first in one run and the last in the other. The node sees the same bytes in both until it answers, since a token is sent only after the handshake.
It cannot answer all, so in some such run it passes over the honest one. Waiting does not help, since the greetings that wait grow without end. Only a credential in the greeting would, which ordinary gRPC clients cannot send.

**The tests** are in `crates/node/src/port/tests.rs`, and `a_flood_from_many_addresses_does_not_bury_a_familiar_one` is beside the lines.
What is still wrong is `known_bug_a_flood_of_greetings_like_a_callers_own_keeps_it_out_at_their_address`.
