# A power cut during a drain waits for a node that was retired long before

This is open. Nothing is lost, and a write-off ends the wait.

**How it showed.** A node was replaced, the cluster became whole, and the node was stopped and erased. Later two of a group's three voters were drained, and all lost power before they had been removed.
Every node with any data was started. The group waited for the erased node, and `release` was refused. `release --write-off` of that node ended the wait.

**The cause.** A start that finds half of its voters retired asks every node that its group was ever listed on. Retiring lost voters is what lets [a copy on a retired node take over](survivor-on-a-retired-node.md), and nothing tells the voters that this has not happened.

## What was tried

Each narrower search passes over a node that has the group. `models/takeover.pml` finds a second group under both.

| the start would ask | the run that it cannot tell from this one | in the model |
|---|---|---|
| only the nodes listed since the epoch in its log | The node was down when it was retired, and kept its copy. The voters went down, were retired and written off, and it took over. | `RETIRED_VOTERS_ASK_NO_FURTHER` |
| no further, once a voter that is still wanted has reported | The same, but that voter was up on an empty disk, and so did not have to be retired. It was then restored from a backup. | `WANTED_VOTER_ENDS_THE_SEARCH` |

It would not do to log that the node had erased its copy, since it may be restored and take over after that. Nor can the survivor refuse in just these runs: it does not know what the lost have logged since it left, nor who they all are.
To let no retired node take over would end the wait, and give up a group whose last copy is on one.

**The way out.** Start the node on an empty folder, or run `meridian release --write-off` of it. With the voters up that gives up nothing. `status` names the node, and a refused `release` prints the command.
After such a write-off the command no longer says to replace a node that is retired already.

**The tests.** `known_bug_a_power_cut_during_a_drain_of_most_voters_waits_for_a_node_that_was_retired_before` in `crates/sim/tests/membership/searches.rs` shows the wait.
The two unsafe runs are in `ghosts.rs`: `written_off_voters_that_are_retired_too_wait_for_a_survivor_on_a_retired_node` and `a_voter_that_is_still_wanted_does_not_show_that_no_retired_node_has_taken_over`.

**It used to stop every group.** A node with one held replica was no [sponsor](old-disk-begins-a-line.md), so the clocks waited for the retired node too. Now any one replica that has recovered makes it one:
that has heard a good disk, and the node's other lanes take its proof. What that strictness also prevented, [a rule of its own](drained-tellers.md) now does.
The test is `a_power_cut_during_a_drain_stops_only_the_groups_that_are_held` in `crates/sim/tests/clocks/old_disks.rs`.
