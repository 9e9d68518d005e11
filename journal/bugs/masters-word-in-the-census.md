# The masters' word in a census: missing before an upgrade is final, and of any age after

A census [does without a silent node](census-passed-over-the-survivor.md) only on the word of that region's masters, which a node there passes on.

## Missing, which is still so
**Who found it.** An independent test of the upgrade. After a power cut, one dead node held every group of every region, where 0.3.0 served in 2 s.

**The cause.** The word had a frame of its own, which is not sent until `upgrade finalize`.

**What was tried.** A node whose masters knew of no newer file repeated the first of the groups that its answer lists, which 0.3.0 reads as a set. The test passed.
We took it out: it gives an old frame a new meaning, and whatever nodes newly send must wait for the new format.

**Why it stays.** In one run node Z is dead. In the other it has survived a write-off of all the rest, is cut off, and has told its own region's masters. The frames of format 26 between the other nodes are the same in both.
`release` or `upgrade finalize` ends the wait. `known_bug_until_an_upgrade_is_final…` shows it, and `written_off_voters_wait_for_another_regions_survivor_before_an_upgrade_is_final` the other run.

## Of any age
**Who found it.** A reading of the first fix. It was not shown on real processes.

**The cause.** A node passed on whatever its masters had last said. One that had been cut off from them and from the newer file would so have excused the node that had gone on.

**The fix.** It notes its round of questions to the masters when a start first asks, and tells only once enough of them have answered a later one (`AN_OLD_WORD_IS_PASSED_ON` in `models/unheard.pml`).
A start asks again only in the regions that it still needs a word from.

**The cost,** reasoned: up to a second and one more question, mostly within the 2 s for which a census listens anyway. Among 600 nodes a question is repeated only every 3 s.

**The test** is `the_masters_word_is_passed_on_only_if_it_is_newer_than_the_askers_start` in `crates/replication`.
