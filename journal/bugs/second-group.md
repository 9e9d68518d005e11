# Written-off voters formed a second group

**How it showed.** [By reading](../changed-tests.md). Of four machines B, C and D were written off, and A went on. The three started again out of A's reach, under stock time servers.
Their census could do without one machine, so B and C rejoined with no backer. After a reboot a plain `release` did the same.

**Why the model missed it.** It assumed that a census finds the fence. `A_CENSUS_IS_ENOUGH` in `models/generations.pml` drops that, and loses a commit in 329 states.

**The options.** B, C and D see the same whether A is dead or has written them off. So either they wait, or that write-off is never taken.

| option | verdict |
|---|---|
| Refuse a write-off until a third of the machines have the fence | It refuses just when most is lost. Starting those names on empty disks does not help, since the old machines ask each other. |
| Let the masters stand for the survivor | Stock servers remember nothing, and a region that was lost whole has lost its masters. |
| A start with no backers hears every node that the group may be on | Chosen. It is the rule of 0.1.0, except that an answer with no copy counts. |

**The cost.** If most of a group's processes restart together within 20 s of a voter's death, the group waits for that voter or its write-off, which loses nothing.
After a power cut that one node does not survive, the command is the write-off, and not a plain `release`.

**The tests.** `written_off_voters_form_no_group_out_of_the_survivors_reach` tells both stories. Two tests had asserted the fault's safe twin.
`two_restarts_that_overlap_beside_a_dead_node_stop_no_group` is now two more cases of `the_dead_voter_or_its_write_off_ends_the_wait…`, and `after_a_power_cut_a_voter_that_does_not_return…` is again as in 0.1.0.

## What an attack found
Nothing, by reading. The rule only makes more starts wait, and the changed tests assert as much as those of 0.1.0.
