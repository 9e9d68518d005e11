# A flipped bit in a leader's memory moved money

**Who found it.** A review of the promises, and then two stories in the simulator.

**How it showed.** A leader with one wrong bit in a balance confirmed an overdraft. One that could not find an outcome paid its resend again.

**The cause.** A leader judges a transfer by its own book alone. Balances were checked within a minute, outcomes at the next checkpoint, and indexes and sieves never.

**The fix.** What stays in memory for long has parity, which is tested at each use (`store/src/memory/parity.rs`).

| what | where its parity is | if it fails |
|---|---|---|
| A wallet, and its terms | The lowest byte of its newest timestamp, and padding | The replica tells and proposes nothing more, and is rebuilt. |
| An unsaved outcome | A byte of its page's number, and one after its content | The same. |
| A cell of the indexes of wallets and outcomes | The top bit of its row's number. A table also knows its place in the directory. | The same. |
| A wallet's held money, and its changed terms | A word beside each, and a bitmap of the wallets that have any | The same. |
| An unsaved posting, and a hot wallet's summaries of those | The lowest byte of its ceiling, and a word beside each summary | The same. |
| An unsaved tally | A word beside it. A read also tests the rows on both sides of its range. | The same. |
| A word of a sieve | One of its 64 bits | The identity is looked for on disk. |

| option | why not |
|---|---|
| Followers judge each transfer before it is confirmed | It would also catch a wrong processor. But it adds a round trip to each commit, and every follower would search for every identity. |
| Check the wallet's segment against its digest at each use | It takes 0.15 ms. |

**The tests.** The store's flip every bit of each structure in turn, such as `any_flipped_bit_of_a_wallet_or_its_terms_is_met_at_the_next_use`.
Those in `sim/tests/disks/divergence/flipped_bits.rs` show what the engine then does. The simulator's book only models the parity.
The stories of a breach need a leader that does confirm an overdraft, so they now miscount a balance with its parity intact.

**The cost,** by reasoning: about ten instructions for each use of a wallet, one byte for each unsaved outcome, and 3% more identities through each word of a sieve.
A wallet's newest timestamp is now kept to 8 µs, so a read within that of a posting takes the longer way.
Each unsaved tally takes 8 bytes more, and each read of tallies one more search in memory.

**What is left.** Parity finds one flipped bit, and no wrong computation. The amounts that are freed as holds expire, and transfers under way, have none.
The test is `known_bug_a_leader_that_miscounts_a_balance_confirms_an_overdraft`.

**No check by the leader can end that.** In one run a wallet has 1,124 and pays 500. In another it has 100, and the processor adds 1,024 wherever it works out that balance or its digest.
The leader's memory is then the same in both, and so is every answer of its followers, which only say that they have saved the entry. It must confirm in the first run, so it does in the second.
A fix needs a second machine to judge each transfer before it is confirmed. A follower cannot do that from the log: the leader spends credits that it has posted ahead of it, and its reads are in no log. That is a new commit protocol, and was not built.
