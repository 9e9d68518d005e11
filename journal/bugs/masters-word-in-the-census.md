# The masters' word in a census: missing before an upgrade was final, and of any age after

A census [does without a silent node](census-passed-over-the-survivor.md) only on the word of that region's masters, which a node there passes on.

## Missing
**Who found it.** An independent test of the upgrade. After a power cut, one dead node held every group of every region, where 0.3.0 served in 2 s.

**The cause.** The word had a frame of its own, which is not sent until `upgrade finalize`.

**The fix.** Until then, a node whose masters know of no newer file repeats the first of the groups that its answer lists. Release 0.3.0 reads that list as a set and never repeats one, and nothing is stored.
To put the word in the answer's epoch would not do: 0.3.0 would count that as a file which had spread.

**What is left.** Nodes of 0.3.0 do not tell, nor does a lane with no replica. So a region needs one upgraded node that has replicas.

**The tests** are `before_an_upgrade_is_final_one_missing_node_stops_no_other_group_after_a_power_cut`, and `written_off_voters_wait_for_another_regions_survivor_before_an_upgrade_is_final` for the other side.

## Of any age
**Who found it.** A reading of the first fix. It was not shown on real processes.

**The cause.** A node passed on whatever its masters had last said. One that had been cut off from them and from the newer file would so have excused the node that had gone on.

**The fix.** It notes its round of questions to the masters when a start first asks, and tells only once enough of them have answered a later one (`AN_OLD_WORD_IS_PASSED_ON` in `models/unheard.pml`).
A start asks again only in the regions that it still needs a word from.

**The cost,** reasoned: up to a second and one more question, mostly within the 2 s for which a census listens anyway. Among 600 nodes a question is repeated only every 3 s.

**The test** is `the_masters_word_is_passed_on_only_if_it_is_newer_than_the_askers_start` in `crates/replication`.
