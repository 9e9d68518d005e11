# A retired node refused a write-off of nodes that were up and empty

**How it showed.** Two voters came back on empty disks, and the third, with the only copy, had been retired. Every write-off of the two was refused, so the group never had a leader again.
The simulator found it as a failure of progress. It also blocked the runbook's way out for [a survivor on a retired node](survivor-on-a-retired-node.md), which is to start the lost on empty folders.

**The cause.** A write-off polls the nodes, and was decided as soon as all that it did not name had answered. That could be at once. A retired node takes over only if the *silent* nodes would wait for it,
and the named nodes counted as silent because their answers were still on their way.

**The fix.** While that condition fails, the write-off stays pending until its round ends (`weigh_write_off` in `engine/src/replica/words.rs`). The condition itself is the same.

**What it costs.** Such a refusal takes 2 s.

**Tests.** `a_retired_node_takes_over_from_voters_that_are_up_on_empty_disks` in `crates/sim/tests/membership/ghosts.rs`.
`a_retired_host_takes_over_once_the_lost_are_started_on_empty_folders` plays the refusal and its way out with real processes.
