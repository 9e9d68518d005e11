# A report could commit a restored leader's second entries

**How it showed.** By reading, and then in tests of one replica. No story of a whole cluster has reached it.

**The cause.** A report tells of the last change of members, and a replica that has an entry with that index and term commits up to it. A restored leader may have [a second entry](two-futures-of-a-term.md) there.
It did so on the word of a learner or a damaged replica that could not compare its tail, and of any peer while its own proof awaited a verdict.

**The fix.** A recovering replica with a tail takes such a commit only from a peer that has compared it, or once its proof has been found good (`shares_commits_with` in `engine/src/replica/tail.rs`).

**The cost.** It may apply a change of members later. Its recovery goes by the reported members meanwhile, as before.

**The tests** are `no_entry_is_committed_on_the_word_of_a_peer_that_cannot_compare_it` and `nor_while_a_proof_awaits_its_verdict`, in `engine/src/replica/tests/tail.rs`.
