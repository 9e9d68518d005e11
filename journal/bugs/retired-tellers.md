# A write-off was refused after every old node had been replaced

**How it showed.** A group lost voters for good while its nodes were being replaced one after another. The copies that were left were on retired nodes, which were up. Every write-off was refused. The simulator found it as a failure of progress.

**The cause.** [A retired node takes over](survivor-on-a-retired-node.md) only if the lost, should they be started with an old cluster file, are sure to ask a node that has the newest. It looked for one node that was old enough and *still* active.
But the lost ask the nodes that are active by their own file, whether or not those have been retired since. And it need not be the same node for every file.

**The fix.** A retired node's census asks the retired nodes too. It takes over once, for each epoch since it was dropped, some node that was active in that epoch has its file (`has_spread_since` in `engine/src/lane/census.rs`).
That is what `models/takeover.pml` asks of its bystander, which is a node that the lost count by the file that they have.

If all the active nodes of some file are gone, the wait remains. The refusal then says to start them, on empty folders if their data is gone, and the simulator's operator now does so too.

**What it costs.** A retired node whose group has no leader keeps calling the retired nodes that have not answered.

**Tests.** `a_retired_node_takes_over_if_another_retired_node_would_tell_the_lost` in `crates/sim/tests/membership/ghosts.rs`. It is refused while that other node is down, and the lost wait when they return.
`a_group_comes_back_from_a_retired_node_after_every_other_node_is_destroyed` plays the wait that remains.
