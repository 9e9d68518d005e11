# A flood of greetings kept out a payer that the node had never seen

**How it showed.** After [strangers began to take turns](stranger-starves.md), an endless flood of TLS greetings could keep a payer at the same address out altogether,
unless a token had been shown from there since the node started. On the peer port no address ever counted as known, so the same held for every peer.
A flood from many addresses shared a line with every payer, known or not.

**The cause.** A flood from an unknown address was accepted as fast as it came, so that other addresses would get through the kernel's queue. The newest greeting is answered first, so an honest one was buried at once.

**The fix** is in `crates/node/src/port/turns.rs`. An address is *familiar* once a payer, an operator or a peer has called from it. An auditor's token does not count.
Familiar addresses have lines of their own. A flood from an unfamiliar one is held back in the kernel's queue for 0.4 s of every 1.7 s.
A payer that gets in then makes its address familiar, and from then on the flood is always held back.

**What it costs.** While a flood is held back, new connections from other addresses wait with it, and some have to try again.

**What is still wrong.** A flood that opens connections far faster than the node can answer them, and never waits for one, fills the kernel's queue whenever it is held back.
If it comes from a payer's address, new connections from anywhere can fail for as long as it lasts. Connections that are open go on. Before strangers took turns, such a flood did that from any address.
Before its handshake an honest caller cannot be told from a flood at its own address. For the other addresses, a packet filter on the listening socket might do. We have not tried one.

**The tests** are `a_flood_from_its_own_address_does_not_keep_out_a_caller_that_the_port_has_never_seen` and
`known_bug_a_flood_from_a_payers_address_that_waits_for_nothing_keeps_out_other_addresses` in `crates/node/src/port/tests.rs`, and `a_flood_from_many_addresses_does_not_bury_a_familiar_one` beside the lines.
