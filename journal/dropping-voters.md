# Dropping voters: from the design to the code

[The design](everyday-failures.md) has the problem and the first models. This is what changed when it was built.

## Choices
| question | options | chosen, and why |
|---|---|---|
| What a drop is | Demote the voter to a learner, or remove it. | Remove it. A learner would need a second mark for "announced", and the members are in the checkpoints of format 24. Going on under a new id already existed. |
| Stand-ins | Keep "promote, then remove the dead one" beside the drop, or always drop first. | Drop first. It is one path, and it deleted the rule for a relieved voter. |
| When a wanted node becomes a learner | At once, as before, or when it answers. | When it answers, since a start waits for learners. |
| Announcements during a move | Need them there too, or keep the full search. | The full search. A majority of the wanted nodes need not be voters during a move. The first draft also counted a replacement as "in place", so with a second node dead it could never have been promoted. |
| How many machines a census misses | A third, as designed, or fewer. | Fewer than a third, so none of three. With a third, two written-off regions that restart together would not ask the one that went on. |
| Processes that restart together | Let proved replicas back each other, or ask the census. | The census. The cluster file now records each write-off, so no clock is needed. A frozen replica answers no poll, and so counts as missed. |

## What the first model hid
`dropping.pml` has one undecided entry at a time. Raft commits transfers behind a change, by the voters that the leader has applied. `change_in_flight.pml` shows two losses, in 175 and 184 states:

- One acknowledgement from C commits its own drop and the transfer behind it. B learns of the drop without the transfer, and A's disk is put back.
- C's acknowledgement as a learner commits a transfer the moment that its promotion is applied. Neither B nor C knows that C votes, so A's start ignores C's log.

Pausing proposals during a change would not do, since a new leader appends an entry behind an inherited change. The replica ignores those answers instead.

At first a voter could not be elected while its log held its own drop. Seed 4300 stopped for good with all nodes up: only that voter had the entry, and the rebooted leader supported no shorter log.
It may now lead, and a field in the Raft library keeps its own log out of the count.
At first its own vote counted while enough nodes were heard. Seeds 3067 and 73000187 stopped: one of those was recovering, so it led and committed nothing, and a write-off passed the group over.
We meant to have reports say who recovers. It was simpler to leave its vote, and its answer to its own heartbeats, out of the count too.

The model gained one shortcut. If half of the voters have rejoined and no log has an undecided change, a start needs no search and no census. Without it a reboot beside a dropped voter would take 2 s more. `HALF_IS_ALWAYS_ENOUGH` shows that the second condition is needed.

With two voters no leader can vouch for a damaged replica or create an empty one. So the other voter does both without leading. Otherwise a drop would have turned a repair into a wait for an operator.

A clean stop first went ahead if every voter had been heard within 300 ms. On real processes a peer died 210 ms before the signal, and three groups of twelve kept it. Each must now be heard after the stop was asked for.

## What was measured
Real processes, a debug build on four busy cores, one run each:

| story | result |
|---|---|
| One of three is dead for 3 s, and another is shut down and rebooted, or recreated under a new host name | paid 1 s after its start. At first the clocks [waited for good](clock-beside-a-dead-node.md#what-an-attack-found). |
| One is dead, and another freezes for 200 ms | paid at once when asked, 2 s later |
| One is dead for a minute, and another loses power | paid 1 s after its start |
| Twelve lose power, and one stays off | the 48 shards with no replica there serve after 5 s |
| The same, if it had died a minute earlier | all 64 serve after 4 s |

Of 1,500 fresh seeds one stopped, and is named below. The next 1,500 had no violation.

## What it costs
- A group whose second voter dies waits, even if the dropped one returns. The write-off says that it loses nothing, unless the group has had one before.
- Five replicas with one dropped wait for a write-off if two more have bad disks at once, even when the dropped one is back (seed 71001167).
- With voters A, B and a stand-in, and B dead, a returning C stays a learner. Only one wanted voter could hold its announcement.
- No replica moves while too many machines are silent: 2 of 4, 4 of 12, 3 of 13.
- Hosts that are restored, or written off and started again, used to be stopped by any one node that knew better. Now a third of the machines must know, or one master.

## Tests that were changed
| test | change |
|---|---|
| Four in `replaced_replicas.rs` and `missed_moves.rs` that wait for a node that is not listed, or for a spare | They restored or wrote off over half of four or six machines, and one node knew. They now have five or eight, so that a third know. |
| `a_release_ends_the_wait_for_a_node_that_is_not_listed` | One missing node of six no longer causes a wait, so two are missing. |
| `machines_whose_restore_a_step_has_hidden…` | Twelve nodes, since with eight the move now waits for the file to spread. |
| That one, two in `new_ids.rs`, `a_disk_from_a_backup_is_not_released…` and `a_backup_of_an_idle_node…` | They run with drops put off, since they need a member that is silent for long. |
| `reverted_machines_wait_for_a_stand_in…`, `a_stand_in_on_an_old_disk…` and `the_node_may_return_or_be_replaced…` | The steps come in their new order. |
| Several in `new_ids.rs`, `three_of_five_that_return…` and `a_survivor_that_skipped…` | They waited for dead nodes to be added as learners. |
| `a_healed_group_outlives…` and the two about restarts that overlap | They asserted a wait that is gone. With three nodes it is still asserted. |
| Three in `cluster/searching.rs` | Two now change the cluster file during the power cut, so that the start still waits for a spare. In the third a plain release now works. |
| `a_stand_in_is_promoted_only_once…` | Replaced by a test of the announcement, which takes that rule's place. |
| `without_crash_vectors_a_learner_is_a_second_leader` | Removed with its sabotage. A stand-in is now promoted among two voters, and would need both votes. Its twin with a removed voter stays. |
| The simulator's limit on disks, and its check of erasures | A dropped node that is still wanted counts against the limit. A damaged one of two voters may be erased if the other has all its commits. |

## What an attack found
No lost transfer or wrong answer. 400 random stories on three to seven nodes held, with about 2,000 drops, one old disk, clean stops, and 48 write-offs that promised to lose nothing.
So did a write-off whose only survivor had its own drop in its log, and an interrupted one whose lost nodes went on by a census. It found three lesser faults. `bd7a4816` mends each with a test.

- **A drop with no way back.** While a file had not spread, a leader dropped voters but took none back. With the mend it does, if the logged file wants the same nodes. If it wants others, the group still stays one short.
- **A needless quarantine.** A node that was written off after a power cut, and then dropped, could not tell that its log had been kept. Its files were set aside for good.
- **A drop revived an old write-off** (found by reading). A node that had long since returned lost its vote on the cluster file whenever it was dropped, so two files could have parted.

## What is left
- **Three nodes that lose power with one dead still wait,** since their census misses none. Masters in one region could stand for the third, if a write-off waited until most of them had saved its epoch.
- **A write-off that leaves under a third of the machines** is not sure to be heard. If the lost are started again out of the survivors' reach, only the masters can tell them. The command could refuse until enough of those names run on empty disks.
- Five replicas could recover from rejoined voters that meet every quorum, without hearing all. That would end the wait of seed 71001167.
