# A peer's request that ended a node

**How it showed.** One node was started with another number of shards. It sent a transfer to a group that held none of its wallets, and that group's leader stopped on an assertion.
The sender then tried the next leader, which stopped too.

**The cause.** A frame was checked only for groups that do not exist. The leader and the front took all else in a peer's message to be as their own code makes it.
Reading them showed more that a message could do:
- A wallet that is named twice, or a stamp at the end of time, breaks the escrow's order of claims.
- A Prepare that names its recipient as the owner is logged, and then stops every later leader of the group.
- A list that is too long makes an entry or an answer that cannot be encoded.
- An answer of the wrong kind or length, or with a timestamp above the one that the gate waits for, stops the front or the API.
- A read that goes to the wrong group is told that its wallet does not exist.

**The fix.** Each message about the ledger is checked once, as it arrives (`wire/fitting.rs`). Its wallets must live in the group that it is for, its legs and lists must be in the form
and within the limits of the API, and its timestamps must be before the year 2225. The front also checks each answer against its request (`Call::could_get`).
What does not fit is dropped like a lost frame, and counted in `frames_malformed`. No seed may trip that counter, so the checks refuse nothing that a sound peer sends.

**The cost.** A receiver hashes each wallet of a message once more. That was not measured.

**What is left.** A peer that lies in well-formed messages can still tear a transfer, or stall a group with a stamp far ahead. Peers are trusted not to.
Three replicas cannot outvote a liar: one that says it has saved an entry, and later that it has not, looks to each of the others like a sound peer. That takes four, and signed messages, in the place of Raft.
`known_bug_a_peer_that_lies_in_well_formed_messages_is_believed` shows it.

**Test.** `no_mutant_of_a_ledger_message_panics_a_node`, in `crates/sim/src/fuzz.rs`, gives running nodes mutants of their own messages. Before the fix it met two assertions within 25 seeds.
