# A restore whose host sets the counter forward

**How it showed.** A virtual machine was put back to a snapshot of its memory, and its host set the counter to the present. It had confirmed a transfer in the undone time, with one other node that was now down.
It took the gap for a pause, voted with its old log, and the transfer was lost.

**The cause.** A [restore](snapshot-then-restart.md) was caught only by the time that the counter had lost.

**The fix.** The undone time leaves a trace on the masters. A node's [questions about their counters](proof-thrown-away.md) carry a *tally*, which it raises about ten times a second and keeps in its mark.
A master remembers the highest, and tells it back. If more masters than may lie know a higher one than the node does, its era ends. After a gap the node raises the tally only when that many have answered, so it cannot catch up unheard.

It must not vote before they have answered. So after a gap of over 300 ms in its counter, and so after a restart too, its lanes take no turn until enough masters say that nothing is missing.
After 100 ms all but as many as may fail will do, if none contradicts them, or a pause beside a dead machine could stop a group. With fewer the replicas recover, but keep their proofs, and come back by themselves when the masters answer.

A referee that has rebooted has forgotten the undone time. Three such masters once passed a restore off as a pause, and a confirmed transfer was lost.
But its counter has then fallen back against the node's, and the tally is new to it. So after a gap its answer counts against the node, as a higher tally does, however slow the answer or old the lead.
A restart of the masters' processes once hid a restore too, and their counters show nothing of that. So each referee tells the first count that it heard. If that is the node's present one, a master's answer counts against the node as well.
That alone would stop a group beside a dead voter whenever a node and its masters restart together. So a master keeps its tallies in a file of `/dev/shm`, written before each answer, and its next process takes them over.
Two tallies may fall on one of its 65,536 places. One is then forgotten at a restart, which costs a wait and no more.

Every master used to get the same question, and an answer does not name its master. So whoever saw one answer could send it again from the others' addresses, even without the key.
Each question now has a secret shift of its own in the time that is echoed (`an_answer_counts_only_for_the_master_that_was_asked`).

Stock NTP servers remember nothing, so there the node's peers keep the tally. Its lanes must run to ask them. So until half of them have answered, or after 250 ms any one with none against it,
its replicas take nothing from any frame. After a second without that they recover, as above.
Peers [keep their tallies as masters do](forgetful-peers.md), and a referee that [has not been listening](stale-tallies.md) counts as one that has forgotten.

**What it costs.** A pause ends one round trip to the masters later, or 100 ms if some are silent. Under stock servers it is a round trip to the peers, or 250 ms if half are down. A node that is paused while most of its masters are silent needs them, a leader's word, or every voter before it votes again.
So does a node whose pause or restart spans a reboot of most of its referees, or a restart of most of its masters without their files, but their answers do not end that wait.
A master keeps up to 131,072 tallies, in some megabytes, and writes 32 bytes of shared memory for each question.

## What cannot be told

A and B confirm a transfer that C misses, and A goes down. B is put back, with its counter set forward. In the other run B is paused for as long, and there is no transfer.
If no machine that B can ask has heard from it in the undone time, all that are up read the same in both runs. So B must either wait for A after every pause, or be wrong.
That wait would help, but a stall of 300 ms on either survivor would then stop a group that has lost one node. So the restore is missed:

- if the referees that answer heard it until the snapshot, and no more. They must be most of its masters, or under stock servers all the peers that answer within 250 ms;
- if less than about 300 ms was undone;
- if the counter is set forward [in parts too small for a gap](counter-that-catches-up.md#what-is-left), and no referee that remembers answers in time.

A referee that [lost touch earlier](stale-tallies.md) does not count, unless the node had then lost touch with all.
One more wait is possible: for a referee that was answering until the gap, and is silent after it. A would then have to be away at the snapshot, return, and die again.
But a group under stock servers would stop whenever one node dies while another is paused or restarts, which `under_stock_servers_a_pause_or_a_restart_beside_a_dead_node_is_brief` forbids. Both waits [were tried](waits-for-a-referee.md).

**Tests.** `a_restart_of_every_master_does_not_hide_a_counter_set_forward`, `nor_does_the_word_of_one_that_missed_the_undone_time`, `masters_whose_processes_have_restarted_do_not_outvote_those_that_remember`, `masters_that_have_rebooted_do_not_hide_a_counter_set_forward`, `a_host_that_sets_the_counter_forward_does_not_hide_a_restore`, `nor_under_stock_servers`, `one_master_that_remembers_nothing_does_not_hide_a_restore` and `a_pause_beside_a_dead_node_ends_unaided_once_most_masters_answer` are in `sim/tests/membership/steps_or_restores.rs`,
with `known_bug_a_restore_that_no_machine_remembers_is_hidden_by_a_counter_set_forward`. `models/era.pml` finds the loss with `NO_TALLY`, `IGNORES_GAPS`, `REBOOTED_REFEREES_COUNT` or `RESTARTED_REFEREES_COUNT`.
