# A time that only two missing machines told was forgotten

## How it showed
Three nodes of five were down for 80 s, and the other two answered `Now`. Those stopped, the sources stepped back by 70 s, and the three started. They held a majority of every group, so they
served after their wait, from below that answer.

## The cause
Any two machines that had once joined could tell the time by themselves for ever. The three could not tell this from a run with no step, in which the two died first.

## The fix
A clock needs *support*, which is agreement from nodes that share one with every set that may begin a line. It stamps at most 13 s beyond the proofs that those have saved.
A new line waits for at least 16 s above its members' bars, so it is above all that the missing can have said.

Half of any one group's wanted nodes are support, so no single group is needed. So are half the nodes in each of half the regions, since a group may work on through stand-ins.
A set that begins a line must therefore also have most of the nodes in most regions. Support passes from clock to clock, so a node still needs to reach only one other.
A retired node is no support, since no quorum waits for it. If it was one of the two, the others even missed only one machine, and began at once. So it now stamps and witnesses only what two machines that are not retired have saved.

Two machines may go on by an old cluster file, so a quorum needs most of every set of nodes that a group has ever wanted, apart from the retired ones.

## What it costs
- Each lane asks one group's replicas every 4 s. A clock's answer is 32 bytes longer. A request costs nothing more.
- Nodes that reach less than half of every group, and less than half of the cluster, refuse after 9 to 13 s. They could commit nothing, unless the groups are still on retired nodes. So a cluster that has retired most of its nodes stops while it cannot reach their successors, [unless those were never started](successors-not-started.md). With fewer than two other machines left it does so within two seconds.
- A retired node that runs asks its peers about twice a second for what they have saved.
- Nodes that have lost support [go on once it is back](stopped-after-a-long-cut.md). If two machines are still missing and a needed node has just started, they must join anew, which takes 18 s, or a minute under real servers, and a quorum.
- A step or a restart of all, with half the nodes missing in half the regions, or half of a group's earlier nodes, now waits for them or for an operator.

## The tests
`a_time_that_only_two_missing_machines_told_is_not_forgotten` in `sim/tests/clocks/support.rs`, also with three disks that hang. Two more there play it with a retired node and with an old file, and four show who goes on serving.
`models/support.pml` finds the bug with `NO_SUPPORT` and with `SUPPORT_IS_UNSAVED`, and `models/memory.pml` has the rules for retired nodes and old files. A file that no node of the quorum has heard of [needed one more rule](file-that-a-quorum-missed.md), and [so did a drain](drained-tellers.md).
