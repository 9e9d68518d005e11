# Open: written-off voters do not wait for a survivor on a retired node

**How it shows.** A node is retired while it is down, so it keeps its copy. Later all three voters of the group go down. The retired node is started, the voters are written off, and it takes over and confirms a transfer.
The three are then started with their data while it is cut off. They form a second group without that transfer.

**The cause.** A start waits only for the nodes that the file has listed since [the epoch in its log](wanted-again.md). A write-off can hand the group to a node that was dropped before that.

**What is left to try.** To wait for every node that was ever listed would bring back [the wait for retired nodes](waits-for-retired.md) after each power cut. To refuse the takeover would give up the only copy.
A write-off that hands a group to such a node could instead need a new epoch of the file, which retires the written-off nodes and is saved on the group's spares. Until then, erase a written-off node's data before it is started again.

**The test** is `known_bug_written_off_voters_do_not_wait_for_a_survivor_on_a_retired_node` in `crates/sim/tests/membership/ghosts.rs`.
