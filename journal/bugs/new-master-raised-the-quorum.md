# A master that could not serve yet raised the quorum

**Found by** an outside check of 0.5.0.

**How it showed.** One master of three was dead. `replace` started a successor that did not hear its source, or the operator listed a separate one before starting it. Two of four then served, and all payments stopped.

**The cause.** A step was checked against the list before it, and not the one after it. Stopping a master and `set liars` had the same gap: five masters need three with two liars, and four with one.

**The fix.** A master in a node is [a learner first](../placing-the-masters.md#a-new-master), and every step and `set` must leave a quorum that serves. A running process follows a new list of separate masters only once enough of those serve.
One that is restarted meanwhile takes the file as it is, so the manual now starts the successor first.

**The cost.** One more epoch for each move. A learner that does not serve holds the command up for 30 s.

**Three bugs in that fix.** A tester replaced a node on its own host, and the new master never counted. It had the retired master's address, and each answer was given to the first master with that address. Every such master is now tried, as `the_later_of_two_processes_with_one_address_is_heard` shows.

`move-masters --without-majority` aimed at the best placement, and so added a whole quorum beside masters that were only out of reach. `Now` went back by 58 s. It is now refused if the masters that are not retired are a quorum that the new list's can miss: see `no_move_at_once_makes_a_second_quorum…`. The model still lacks that step.

`move-masters` during a zone's outage took that zone's masters for good. It now gives up a silent node's master only if no other machine of its region is silent: see `two_nodes_that_are_away_together…`. A node whose master has left still never runs one again, which is the cause, and is a known issue.

**The tests.** `a_successor_that_does_not_hear…`, `the_successor_of_a_dead_separate_master…` and `liars_is_not_set…` in `cli/tests/cluster/master_quorums.rs`, and `models/master_moves.pml`.
