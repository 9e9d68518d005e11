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

**Added later,** for the amounts that expire and for transfers under way (`protocol/src/ports/checked.rs`, `commit/src/parity.rs`):

| what | where its parity is | when it is tested |
|---|---|---|
| What expires of a wallet at one time, and each hold that is counted apart | A word beside each | At each read, with the row before it |
| An open Prepare, on every replica | The one spare byte of its 128 | Before it is posted, aborted, sent again, inherited or saved |
| A claim, and the sums of a wallet's claims | A spare byte, and a word beside the sums | At each ruling and each read |
| A transfer or another group's Prepare that waits | A byte | Before it is ruled on, sent or declined |
| An attempt's timestamp and votes | A byte, and the votes are counted twice | Before it commits |

A sum's parity is changed by the difference, and not worked out afresh, or the next change would make a flipped bit look right. For the same reason the open Prepares are tested before a checkpoint.
The five stories in `sim/tests/commit/flipped_bits.rs` flip a real bit in a leader. To keep a second copy of each, or to hash it, would also find several flipped bits, but a Prepare would no longer fit two cache lines.

**What is left.** Parity finds one flipped bit, and no wrong computation. These have none: bytes in a buffer on their way to a checksum, a wallet's past low balances, which Prepares ride on which, and the tables that find a claim or a transfer under way.
The tests are `known_bug_a_leader_that_miscounts_a_balance_confirms_an_overdraft` and `…_declines_a_covered_payment`.

**No check by the leader can end that.** In one run a wallet has 1,124 and pays 500. In another it has 100, and the processor adds 1,024 wherever it works out that balance or its digest.
The leader's memory is then the same in both, and so is every answer of its followers, which only say that they have saved the entry. It must confirm in the first run, so it does in the second.
So a fix needs a second machine to judge each answer before it is given.

## An attempt that failed: followers refuse an overdraft
We had thought that a follower cannot judge a debit, since the leader spends credits that it has posted ahead of the log. That was wrong: it logs each Commit before whatever is claimed because of it.

**What was built,** in about 100 lines. Before it acknowledged an append, a follower played its unapplied entries over its own book. It dropped the append if a new debit of the leader's term exceeded the balance and the limit, less the open debits.
That adds no round trip. It left out riders, operations and held money, and went through all open Prepares for each debit. Its speed was not measured.

| in the simulator | today | with the refusal |
|---|---|---|
| 250 seeds, with no miscount | | No refusal, and no violation |
| The leader counts 1,024 too much, and is asked for an overdraft | Confirmed | **Declined,** after 446 ms |
| The same, and all three restart 30 ms later | Confirmed | Refused by both followers, and then **confirmed** |
| The leader counts 64 too little, and is asked for a covered payment | Declined | **Declined** |
| One voter is dead, and the other follower counts 64 too little | Confirmed in 6 ms | **No answer** to 20 tries in 100 s |

**Why it was not kept.** It passes the first test, and does not end the bug.
- The refused entry stays in the leader's log, and commits if that log wins the next election. Followers cannot refuse entries of earlier terms: one may have been confirmed, and a group that refused it would never commit again.
- Two replicas cannot tell which of them miscounts. So beside a dead voter, a wrong follower holds up a sound payment.
- A read is in no log, and a decline was not judged. A follower would have to repeat each at its timestamp, and a leased read would then need a round trip.

What is left to try is a commit that counts only with a second replica's logged verdict, so that a new leader can abort a Prepare that has none. That changes what "committed" means, and was not built.
