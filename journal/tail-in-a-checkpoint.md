# A restored leader's entries were compared with an empty log

A leader's machine that is put back to a snapshot of its memory logs [second entries for the same places](two-futures-of-a-term.md). So when it recovers, it compares its uncommitted *tail* with each voter's log.

**How it showed.** The one voter that had the first entries had made a checkpoint just after them, and dropped them from its log. Nothing differed, so the restored replica kept its own. The voter's next entry seemed to follow those, and it applied them.

**The cause.** A comparison of no entries counted as agreement. That is harmless if the voter's log begins beyond the tail, since a copy of its checkpoint then takes the tail's place. It is not if the log begins within the tail or right at its end.

**The fix.** The replica then drops its tail, if that voter is sound and its log is at least as good.

**The cost.** A leader that has merely rebooted may drop entries that were committed, and is sent a copy. Until then it does not vote for a log that lacks them, but they have one copy fewer.

**What is left.** A voter with nothing after such a checkpoint, and a shorter log, is still not compared, and nor is a learner that is away. No story has shown either.

**The test** is `a_restored_leader_drops_a_tail_that_its_peers_can_no_longer_compare` in `sim/tests/membership/second_entries.rs`.
