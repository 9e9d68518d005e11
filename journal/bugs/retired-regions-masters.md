# After a power cut, masters waited for a retired region

**Found by** an outside check of 0.5.0.

**How it showed.** A region with separate masters was drained and switched off, with no word of its masters. After the next power cut the others waited for them.

**The cause.** They stayed in the cluster file, and a restart of the time needs every listed region.

**The fix, in part.** Where all other masters run from the operator's file, `drain` stops the region's masters and deletes them. Elsewhere `drain` and `status` name them, and the operator deletes them.
To leave out a region that has no active node would not have helped: separate masters take no epochs, so their files do not know of the drain. They would also not list the region again if it returned.

**The tests.** `the_time_restarts_without_the_separate_masters…` and `known_bug_masters_on_other_hosts…` in `cli/tests/cluster/master_quorums.rs`.
