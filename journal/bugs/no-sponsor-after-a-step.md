# After a step beside a lost disk, the clocks wait for retired nodes

This is open.

**How it shows.** Under stock servers three nodes are active, and others were retired and stopped long before. One of the three reboots on an empty disk while all sources step.
`Now` is then refused until an operator releases the other two, or the retired nodes are started. Seeds 13002108 and 13004380 showed that at the next step, as a pause of over a second.
In the first a peer had lost its tallies, and so [could not bear the step out](peer-down-during-a-step.md). In the second another node had rebooted too, and the third was paused.
So it is under any servers after a power cut from which one of the three comes back empty, as in seed 14100068.
Seed 15418452 is like the second: during a step back of 3.3 s one node lost its disk, one rebooted and the third was paused. Nine seconds later the sources stepped again, and a second after that no node had joined.
That step was not the cause. The three agreed on the time, but none had been a sponsor since the first.
So it was with five active nodes in seed 17110340: one lost its disk, two were paused, and all three were cut off from the other two.

**The cause.** The other two have [too few referees](proof-thrown-away.md#what-is-left) to tell the step from a restore, so their replicas wait for that release in any case.
All three nodes are then doubted, and none is a [sponsor](old-disk-begins-a-line.md). A line begins without one only if the retired agree too.

**What was tried.** Doubted nodes that have a saved time were taken for a sponsor, if they were a quorum and no active node was missing. One of their disks must be good.
But a good disk is not enough when two missing machines have just been [drained](drained-tellers.md), and `Now` then went back by 70 s.
A disk now says by which cluster file it had joined, which would tell those two runs apart. But two that were [drained while cut off](drained-tellers.md) would then have been forgotten after a power cut too.
That has since been mended, but payments need the operator anyway, and the rule was not tried again.

**What to try.** A retired node that has handed over its groups could say, before it stops, that it will tell no more time. Once the active nodes had saved that, a line could begin without it or a sponsor.
One that was drained while cut off never says so, and would still be waited for. This needs a change to `models/memory.pml` first, and has not been tried.

**The tests** are `known_bug_a_step_beside_a_lost_disk_stops_the_clocks_once_a_node_has_been_retired`, `known_bug_a_step_beside_a_lost_disk_and_a_pause_outlasts_the_next_step`, and `doubted_nodes_are_no_sponsor_although_they_are_a_quorum` against that attempt. All are in `sim/tests/clocks`.
