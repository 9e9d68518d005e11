# A stale file of tallies passed for a full memory

**How it showed.** The masters were moved to other hosts, and later back. In between a node's machine was given a snapshot, and confirmed a transfer. It was then put back, with its [counter set forward](counter-set-forward.md).
The masters took over the files that they had left, and said that they had long known the node and remembered no more than it did. It voted with its old log, and the transfer was lost.
A process that cannot open the file leaves a stale one too. So, in effect, does a referee that is cut off: the word of a peer that had not heard the node for seconds before the snapshot was enough.

**The cause.** A referee told the first count that it had heard, and not whether it had kept hearing.

**The fix.** A referee that finds that it has missed over three counts in a row begins anew, and tells the present count as its first. After a gap it then counts against the node, like one that has rebooted. So it does after a [mere step](peer-down-during-a-step.md).
A file of another cluster does no harm. The name has the cluster's id, and a tally's id is 64 random bits.

**The cost.** A referee that was out of touch just before a node's pause, for 400 ms or as a peer for a second, does not help to end it. A master's place is taken by the others. A peer's has the [cost of one that has rebooted](forgetful-peers.md).
So, beside a dead voter, two runs with no restore now wait. Two masters return during a node's pause, and a third dies: the group waits for that master (`known_bug_masters_that_return_during_a_pause_stop_a_group_beside_a_dead_node`).
Or, under stock servers, a peer that was down returns during a node's restart, and under half of its referees remember it: the group waits for the voter (`known_bug_a_peer_that_returns_during_a_restart_stops_a_group_beside_a_dead_node`).
In both, `status` names the dead voter, and [a release ends the wait](release-after-a-lost-proof.md). Neither can end by itself. The two masters that remember may be the two that lie, while only the dead one heard an undone time.
A peer that has only missed counts could be made to count neither way, as if it were silent. Its answer would have to tell that from a lost file, and a stale file would again hide a restore.

**What is left.** A file that was left within that time before the snapshot still passes. Its master reads what one does that [heard nothing of the undone time](counter-set-forward.md#what-cannot-be-told).

**The tests** are `stale_files_of_the_masters_do_not_hide_a_counter_set_forward` and `nor_does_a_peer_that_has_long_been_out_of_touch` in `sim/tests/membership/steps_or_restores.rs`. `models/era.pml` finds the loss with `STALE_FILES_COUNT`.
