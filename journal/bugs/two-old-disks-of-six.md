# Two old disks of six lost a transfer

**Who found it.** It was a known price of [even groups](../even-voters.md), and an outside check asked to weigh it again.

**How it showed.** A, B, C and D confirm a transfer. A and B die, and C and D come back on old disks. C to F are a quorum, and elect a leader without it. Five replicas would have waited.

**The cause.** A start counted empty and damaged copies against the one bad disk that a quorum bears, and no old ones. But most old disks are known: the masters have heard from a later state of that disk.

**The fix.** A replica that has yet to rejoin reports that it is suspect, also while its masters have not answered. For each bad or suspect disk after the first, a start does without one voter fewer. `models/old_disks.pml` has the rule.

| option | verdict |
|---|---|
| Six voters hear five | A power cut that kills two machines, or a reboot beside a lost region, would need an operator. Six are chosen to avoid that. |
| A suspect counts as silent, as a second empty disk does | A group whose disks were all put back would wait for ever, with nobody left to hear. And a false suspect's log would be passed over. |
| **A suspect lowers the number that may be silent, down to none** | Chosen. |

**A wrong guess.** A host's report of a restore first made a disk suspect too. The test of a power cut on real processes then stopped, since its machines get a new generation ID at each power-on, as real ones can. So only the masters count.

**What is impossible.** Take two runs that end with C to F rebooted, and A and B dead. In the first nothing was confirmed, and no disk is old, so the group must go on. In the second C and D were put back to a moment before the transfer, and no master had heard from them since.
Every disk and message that C to F and the masters have is the same in both. So they go on in both, or wait in both. The same holds with one noticed and one unnoticed disk, against a run with one old disk.

**The tests.** `two_old_disks_of_six_wait_for_a_voter_that_has_the_transfer` failed before. `known_bug_two_disks_of_six_that_are_put_back_by_a_moment…` is the second run.

**The cost.** None on a transfer's path. A report has one more value in its byte for the copy's state. A master that tells false counts of two rebooted nodes makes an even group wait for its dead voters.
