# A restored leader did not compare its tail with a stand-in's

**How it showed.** In a story. A leader's last entry reached only a stand-in that was still learning. The leader was restored and logged [a second one](two-futures-of-a-term.md), and recovered while the stand-in was paused.
The voters took the second entry, so two members had different entries under one index and term. No confirmed transfer was lost, but Raft cannot mend such a difference.

**The cause.** A start asks only the voters if they are where the file wants them and most have rejoined.

**The first fix** had the start wait for every learner and listed node, until some peer had shown that it had the whole tail. Beside a dead spare, a leader that had merely rebooted then took no part in the next election. That wait is gone.

**The fix.** If most voters have rejoined, the start [drops the entries that no voter has](second-entry-that-nobody-contradicts.md). If not, its search asks the listed nodes anyway.

**The cost.** None.

**The test** is `a_restored_leader_does_not_keep_a_tail_that_a_stand_in_has_not_compared` in `sim/tests/membership/second_entries.rs`. `models/tail.pml` finds it with `KEEPS_THE_UNSHARED`.
