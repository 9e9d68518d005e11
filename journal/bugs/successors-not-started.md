# Draining every node before the new ones were started stopped all payments

## How it showed
Three hosts were added and the three old nodes were drained, with no fault at all. Within two seconds every node refused for want of a witness, until two of the new ones ran.
That move had [worked before](../finding-a-witness.md).

## The cause
No new line waits for a retired node, so such a node tells only a time that [two active machines have saved](time-told-by-two.md). It could not know that the silent successors had not begun a line by themselves.

## The fix
They now cannot. An added node that has never joined is a *newcomer*, and joins only if a [*sponsor*](old-disk-begins-a-line.md) agrees, which no newcomer is. It saves no proof before that, so a restart does not change what it is.

Each node tells a retired one which added nodes it has never answered. If all the other nodes of the file say so of some newcomers, the first of those to be let in will be above what they all have saved.
So the newcomers count as having saved that, and as support. Once one is started it speaks for itself, but [not for the rest](forgetful-sponsors.md).

## What it costs
- A node that starts on an empty disk and is no founder needs one running node that has had the time. Its lanes after the first also wait until it has saved a proof.
- A retired node asks only first lanes, twice a second even while it is idle. Their answers list the nodes that they have not met.

## What is left
Payments still wait for two successors if any other node of the file is silent, even one that was retired long ago, or has restarted since they were added. It may have let them in.
So they do if its clock has begun a new run since it started.

## An attempt that failed: two sponsors
One sponsor is enough, so a silent node may have let the successors in. `models/two_sponsors.pml` finds a line that begins too low if the others go on without it (`REPORTS=2`), and holds if a newcomer needs two sponsors.

We built that: a newcomer needed sponsors on two machines unless nobody was absent, and the retired did without one report. `known_bug_a_drain_before_the_successors…` then told the time.
But an added node that has lost its disk is a newcomer again, and cannot tell that from its first start. Among three machines with one dead, it has only one sponsor, and the clocks stopped although today they serve.
That can meet any cluster that has ever replaced a node, while the first stop needs a drain before the successors start. So it was not kept.

The test of that case is `a_successor_that_loses_its_disk_beside_a_dead_node_stops_no_clock`. Two stories in which one node lets the successors in failed too.

## The tests
`nodes_find_a_witness_while_they_move_to_hosts_that_are_not_started` in `sim/tests/clocks/main.rs`. In `support.rs` beside it are `retired_nodes_go_on_while_their_successors_are_started_one_by_one`
and `successors_that_have_never_joined_begin_no_line_by_themselves`. `models/sponsor.pml` has the rules.
