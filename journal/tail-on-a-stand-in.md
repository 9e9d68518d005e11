# A restored leader did not compare its tail with a stand-in's

**How it showed.** In a story. A leader's last entry reached only a stand-in that was still learning. The leader was restored and logged [a second one](two-futures-of-a-term.md), and recovered while the stand-in was paused.
The voters took the second entry, so two members had different entries under one index and term. No confirmed transfer was lost, but Raft cannot mend such a difference.

**The cause.** A start asks only the voters if they are where the file wants them and most have rejoined.

**The fix.** While no peer has shown that it has the whole tail, the start also waits for every learner and every listed node (`is_tail_unconfirmed` in `engine/src/replica/tail.rs`).

**The cost.** If one of those is down, the former leader waits to be vouched for. Most voters have rejoined in that case, so they can elect a leader without it. If one of them dies first, the group waits for that one or for an operator.

**The test** is `a_restored_leader_does_not_keep_a_tail_that_a_stand_in_has_not_compared` in `sim/tests/membership/second_entries.rs`. `models/tail.pml` finds it with `ASKS_ONLY_VOTERS`.
