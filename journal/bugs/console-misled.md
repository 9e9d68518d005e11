# The console misled in four ways

**Who found it.** An independent test of the console, in a browser, found the first three. The work on far regions found the last.

| how it showed | the cause | the fix |
|---|---|---|
| "All is well" beside a node that `status` called sick. | The overview left sickness out. | The verdict, the node's row and the next step name it. |
| With the references dead, it advised stopping the masters, and then starting nodes that were up. | It judged each master alone, and put stopped shards before their cause. | If all of a region's masters are doubted, it points to them and to what they follow. |
| "-8,986 confirmed a second" after a restart in a container. | It told restarts by the pid, which is always 1 there. | A node also sits a sample out if any of its totals has fallen. |
| Nodes that are 480 ms of round trip apart could be shown as not answering. | It waited 900 ms for a status that takes up to 1.2 s there. | It waits longer between far regions, up to 3 s. |

The console does not ask the references, since a deployment need not let nodes reach them. `status` does.

**The cost.** Between far regions, a silent node delays each picture for up to 3 s.

**The tests,** in that order, are `a_late_node_is_done_without_until_it_is_restarted`, `the_console_points_to_the_references_when_they_are_dead`,
`the_console_shows_no_negative_rate_after_a_restart_with_the_same_pid` and `three_nodes_that_are_far_apart_become_ready`.
