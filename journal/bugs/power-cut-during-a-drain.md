# A power cut during a drain waited for a node that was retired long before

**How it showed.** A node was replaced, the cluster became whole, and the node was stopped and erased. Later two of a group's three voters were drained, and all lost power before they had been removed.
Every node with any data was started. The group waited for the erased node, and `release` was refused. `release --write-off` of that node ended the wait.

**The cause.** A start that found half of its voters retired asked every node that its group was ever listed on. Retiring lost voters is what lets [a copy on a retired node take over](survivor-on-a-retired-node.md), and nothing told the voters that this had not happened.
If each node that had served held such a replica, none was a [sponsor](old-disk-begins-a-line.md), and every group waited.

## The fix

A takeover by a retired node now leaves a mark that a drain does not. Before `release --write-off` tells a retired node, it makes an epoch of the cluster file in which that node has `survivor`. Without the mark such a node takes nothing over,
and acts on no write-off for which the silent nodes had to be retired. The lost get that file by their census, as they got the one that retires them.

A start that finds half of its voters retired leaves out each node that has no mark and was retired by the epoch in its log (`unsearched` in `engine/src/replica/search.rs`).
One that was retired later is still asked, since it may have taken over while it was active and needed no mark.

**What it costs.** The mark takes a majority of the active nodes, so the successors of the lost may have to be started first. A caller of the API cannot make it, and must use the command.

## What is left

The mark is never taken back, so a later power cut during a drain still waits for a marked node, or for its write-off. The test is `known_bug_a_power_cut_during_a_drain_waits_for_a_former_survivor`.
To end that, each write-off would need a mark of its own, in an epoch that the lost cannot have logged. That was not tried.
A node that was retired too lately for the group to have logged it [must be waited for](survivor-retired-afterwards.md).

## What was tried before

Without a mark, each narrower search passes over a node that has the group. `models/takeover.pml` finds a second group under both.

| the start would ask | the run that it cannot tell from this one | in the model |
|---|---|---|
| only the nodes listed since the epoch in its log | The node was down when it was retired, and kept its copy. The voters went down, were retired and written off, and it took over. | `RETIRED_VOTERS_ASK_NO_FURTHER` |
| no further, once a voter that is still wanted has reported | The same, but that voter was up on an empty disk, and so did not have to be retired. It was then restored from a backup. | `WANTED_VOTER_ENDS_THE_SEARCH` |

It would not do to log that the node had erased its copy, since it may be restored and take over after that. Nor can the survivor refuse in just these runs: it does not know what the lost have logged since it left, nor who they all are.
To let no retired node take over would end the wait, and give up a group whose last copy is on one.

**The tests.** `a_power_cut_during_a_drain_of_most_voters_does_not_wait_for_a_node_that_was_retired_before` is in `crates/sim/tests/membership/searches.rs`.
The unsafe runs are in `ghosts.rs`, from `written_off_voters_that_are_retired_too_wait_for_a_survivor_on_a_retired_node` on. `cli/tests/cluster/write_off.rs` has the command make the mark. The model fails with `UNMARKED_COPY_TAKES_OVER`.

**It used to stop every group.** A node with one held replica was no [sponsor](old-disk-begins-a-line.md), so the clocks waited for the retired node too. Now any one replica that has recovered makes it one:
that has heard a good disk, and the node's other lanes take its proof. What that strictness also prevented, [a rule of its own](drained-tellers.md) now does.
The test is `a_power_cut_during_a_drain_stops_only_the_groups_that_are_held` in `crates/sim/tests/clocks/old_disks.rs`.
