# Long runs of random faults, and the seeds that stop

All runs were on a host with five to ten times more work than cores, three or four clusters to four cores.

## `meridian chaos`
At `52a7e510`, a release build, 30 minutes each. None needed an operator, and each history of about 364,000 transfer lines and 360,000 reads had no violation.

| seed | faults | longest recovery | requests missed |
|---|---|---|---|
| 31 | 598 | 13.1 s | 442 |
| 58207 | 659 | 10.4 s | 0 |
| 73914 | 691 | 11.8 s | 0 |

Before that, five runs of 10 to 30 minutes passed, one of them contended and one in three regions. Four were ended by hand, unchecked. Five failed:

- One at [the old disk beside a dead node](served-line.md).
- Three because `chaos` [killed one of two voters](bugs/chaos-struck-during-a-drop.md).
- One because a node with a full disk left no last words. The injector had measured the room for its log before a slow search for the process, and a drain probably used that room up. It now measures last.

In two rounds of one earlier run, a wrong clock on a reference was followed by a recovery of 31 to 33 s. That is as long as a cold start, and was not traced.

## The scripted cases
At `52a7e510`, 79 of 83 passed, and none gave a wrong answer. The four that judge a wait ran at raised priority. On crowded cores at `72e3308a` only one of those passed.
The power cuts among twelve nodes took 16 and 11 s, by the scripts' count.

The step beside two restarts was inconclusive in four runs of five, and in none of four at `e9f755ac`. It wants all nodes to serve at the moment when a transfer is confirmed. Where we looked, the last one to start served within a second more. Why that has changed was not traced.

The design refuses the scenes of the other three, and each has a test in its place:

| case | test |
|---|---|
| A removed stand-in counts again | `a_stand_in_on_an_old_disk_waits_for_the_node_that_came_home` |
| A write-off passes over a learner | `a_write_off_that_leaves_most_voters_does_not_pass_over_a_learner` |
| A write-off while the best copy is down | `a_write_off_waits_for_a_replica_that_the_survivor_has_never_heard_of` |

## Seeds that fail on progress
These were read from their traces at `52a7e510`, but for 91049244, which is from `e9f755ac`.

| seeds | cause |
|---|---|
| 91049244, 94015156, 94069876, 94121188, 94152204 | [A step that is undone](bugs/undone-step-on-wide-clocks.md). Each has three regions, bounds of over 7 ms, and a node that woke from a pause 5.3 to 5.9 s before. |
| 93011508 | [A step after two dead machines were replaced](bugs/drained-tellers.md#what-it-costs). |
| 93003444, 94020572 | The second case that needs an operator. One of three lost its disk, and the others rebooted before its refill. No replica can recover, so the clocks wait for a silent retired node. The seed's check of the pause does not excuse that. |
| 94044754, 94069834 | [A starved leader drops a healthy voter](bugs/starved-leader-drops.md). |
| 94093882 | All disks take 0.66 s to sync, in three regions, and a transfer of five legs ends `unknown` again and again. It is like [the late rejection](bugs/rejection-across-regions.md), and was not traced further. |

In 94023973 and 94043418 a sole voter was elected twice in one term. It crashed before its own vote was synced, and its next start did not skip the term. It had no learner to tell.
