# After a power cut, masters waited for a retired region

**Found by** an outside check of 0.5.0.

**How it showed.** A region with separate masters was drained and switched off, with no word of its masters. After the next power cut the others waited for them.

**The cause.** They stayed in the cluster file, and a restart of the time needs every listed region.

**The fix.** Where all other masters run from the operator's file, `drain` stops the region's masters and deletes them. Elsewhere it at first only warned, since separate masters take no epochs.
Now `drain` ends with an epoch that retires the region, and each node tells its masters so, along with its epoch. They leave the region out while that is the newest epoch that they have heard of. So a node with an old file changes nothing, and the region's return needs no second message.

The retired masters may run on while the others restart the time without them. So they give up their clocks once the others' reports call them retired, and `add-node` refuses to bring the region back before they have.
`models/retiring.pml` showed that it must be the others' word: their own nodes' would let the region return before the others had heard that it left.

**The cost.** One epoch, a field in the masters' reports, and a new key among the cluster file's edits.

**The tests.** `the_time_restarts_without_the_separate_masters…` and `masters_on_other_hosts_hear…` in `cli/tests/cluster/master_quorums.rs`, and `the_time_restarts_without_a_retired_region…` in `sim/src/timekeeping/one_time_line.rs`.
