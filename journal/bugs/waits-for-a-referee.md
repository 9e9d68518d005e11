# Two waits that stop a second entry, and a group with it

Three known issues lose a transfer to a restore that the machines in reach cannot see. In each, a wait in the good run would help. Both waits were built, and run against the simulator's tests. Neither was kept.

## A counter that is set forward, under stock servers

A and B confirm a transfer that C misses, and A goes down. B is [put back, with its counter set forward](counter-set-forward.md#what-cannot-be-told). B and C then read the same as if B had only been paused, or restarted.

**No rule in the undone time helps.** B could acknowledge only what a referee has heard it count. But stock servers remember nothing, so among three machines its referees are A and C. If A is enough, that is this very run.
If C is needed, C's crash stops payments. So the wait must come after the gap, and must be for A.

**What was built.** In `Mark::weigh`, one peer's word no longer ended a gap after 250 ms. There were two versions:

| after a gap it waits for | the two known bugs | ordinary stories that failed, of 119 run |
|---|---|---|
| half of its peers, and two at least | do not come about | 8 |
| as many of them as had answered in the 600 ms before the gap | do not come about | 2 |

One of those two stories no longer confirms the transfer that it is to put at stake, since taking its snapshot is itself a gap. The same goes for one of the known bugs.

In both versions `under_stock_servers_a_pause_or_a_restart_beside_a_dead_node_is_brief` fails. One node of three dies, another is paused for 1 s, and the group has confirmed nothing 2 s later. Only the dead node or a `release` would end that wait.
The first version also fails `under_stock_servers_a_restart_beside_a_dead_node_costs_two_seconds_across_regions`, which is a [promise](../../docs/promises.md#one-sick-node-or-link).
The second is not even enough, since A may be away at the snapshot, return, and die again.

So with three machines under stock servers, either a pause or a restart beside a dead node stops the group, or this restore is missed. Meridian's own masters avoid the choice while they answer.

## A follower that is frozen for the undone time

The leader is put back, and [the follower's clock is behind by as much](two-futures-of-a-term.md#what-is-left). Neither sees a gap, so every entry must wait. It must wait at the follower, since a snapshot can be from after any check that the leader makes.

**What was built.** A lane held each message with entries, and all messages between replicas behind it, and pinged two other machines. It let them go once a third machine had answered with a time that was not ahead of its own,
or its masters had checked its clock. It dropped them if it had lost time meanwhile.

**What came of it.** The known bug did not come about. But with one node of three dead there is no third machine, and each entry waited for a poll of the masters.
In `nobody_waits_over_a_quarter_of_a_second_for_a_node_that_is_killed_or_paused` the longest wait was 773 ms, against the promised 250. `a_far_jump_of_one_counter_costs_no_wait_for_the_bar` failed with a wait of 341 ms.
`a_node_that_cannot_judge_its_mark_still_rejoins_a_whole_group` and `nor_if_very_little_was_undone` failed too. The slower tests were not run.

A question to the masters for each entry might mend the first figure, and was not built: stock servers limit their clients' rate. It could not mend the rest of the price.
With one node dead, nothing would be confirmed while the masters are silent, although the clocks are still within their bound.
