# A restored leader's entries were compared with an empty log

A leader's machine that is put back to a snapshot of its memory logs [second entries for the same places](two-futures-of-a-term.md). So when it recovers, it compares its uncommitted *tail* with each voter's log.

**How it showed.** The one voter that had the first entries had made a checkpoint just after them, and dropped them from its log. Nothing differed, so the restored replica kept its own. The voter's next entry seemed to follow those, and it applied them.

**The cause.** A comparison of no entries counted as agreement. That is harmless if the voter's log begins beyond the tail, since a copy of its checkpoint then takes the tail's place. It is not if the log begins within the tail or right at its end.

**The first fix.** The replica then dropped its tail, if that voter was sound and its log at least as good. That [could lose a confirmed transfer](forgotten-tail.md), and is gone.

**The fix** is that [a checkpoint can be compared too](checkpoint-within-a-tail.md), which also covers a voter with a shorter log. That entry has the cost.

**The test** is `a_restored_leader_drops_a_tail_that_its_peers_can_no_longer_compare` in `sim/tests/membership/second_entries.rs`.
