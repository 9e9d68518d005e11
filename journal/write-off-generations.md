# A write-off as one operation outside Raft

**The problem.** A write-off was a *takeover*: the operator's word reached the replicas, and they worked out among themselves who had the best copy, voted without a quorum,
and removed the lost one entry at a time. Every state in between could meet a restart, a returning node or a second write-off. Seven known bugs and seed 40003023 came from that.

**The decision.** The command decides, and replicas obey two orders: *freeze* and *install*. [The design](../docs/replication.md#write-offs) has the steps.
The decisions are pure (`cluster/src/write_off`), and the simulator's operator runs them too, with interruptions and rivals.
A generation is the term's bits from 52 up. The takeovers of 0.1.0 made terms below that, so their folders are of generation 0.
"Frozen" needs no saved field: it is a term of a later generation than the log's last entry.

## The points that [the design](everyday-failures.md#what-an-attack-found) left open
| the point | what was weighed | what was chosen |
|---|---|---|
| The number, with no majority of nodes | Taking it from the cluster file alone. The model catches that (`NUMBERS_BY_THE_FILE`). | One more than the file's and every survivor's. A replica takes one freeze for each number, so rivals that share a survivor exclude each other. |
| Stamping above the lost leader's lease | Waiting before the freeze. The model catches that too (`WAITS_BEFORE_THE_FREEZE`). | The command waits 1 s after the freeze. No leader promises that far ahead. |
| A rewound survivor | Trusting its saved freeze. | An install is refused after any restart, and a start asks for the file, whose fence freezes it again. |

`models/generations.pml` holds in 1.8 to 4.0 million states, and in 8.8 million with `--deep`.

## Wrong guesses
- The first model failed: the sole voter of an earlier generation returned in the middle of a command. So the command looks again after the fence.
- Treating the model's nodes as alike made it smaller, and hid `NUMBERS_BY_THE_FILE`. That reduction was taken out.
- `FREEZE_IS_NOT_SAVED` is no longer caught, since the rule on restarts covers it. The case was removed.
- At first every lost replica that returned went into quarantine. That doubled its disk, and could set aside the last copy. It now keeps a log that the group has kept.
- The simulator drew a rival operator for each group without a leader. With many groups they multiplied, and three seeds in 2,500 never ended.

## The audit
`audit --transfers` asked for a statement of every wallet. It now reads one stream of the period's postings, and the leader passes over unchanged wallets in memory.
It was measured on three nodes that shared four busy cores, with the dev build, 1M wallets and `peak` at 5,000 a second.

| period | before | after |
|---|---|---|
| 60 s | stopped at 150 s | 6.1 and 7.0 s |
| about the last 4 s | stopped at 150 s | 0.3 s twice |

The pass over the wallets, and the totals, still grow with their number.

## What an attack found
- **One stop, in the clock.** Under stock servers C is dead for long, A dies, and C returns. B had [excluded C](clock-beside-a-dead-node.md), and stamped nothing even after A's write-off. A write-off now ends that, and `status` names A.
- On real processes under load, power was cut three times with one node of three missing. The command was killed as it froze, fenced and installed. A survivor then rebooted, or the named node returned, and the command was repeated.
  Each time the cluster became whole, with no violation in 40,833 commits, and both audits passed.
- By reading, these held: the verdict of loss beside a drop or a change of members that is not applied, a source that crashes before its entry is saved, and orders with any numbers in them.
- By reading, a write-off that loses nothing still counts as lost history, so `backup` copies the whole ledger again.
- Every test that the change removed is accounted for below, by name. The bodies of those that changed were not compared.

Seed 1611 later showed a survivor in quarantine. The installed log ended in its removal and no member was lost, so the members had no cutoff by which it could tell that its log was kept. One is now always recorded.
Seed 83001141 was a false alarm. A crash had come between the erasure of a book and that of its log, and the simulator took that log for a sound copy.

## What was run
3,500 fresh seeds had no violation, before voters could be dropped. The independent audit played 11 write-offs after a power cut, on three, five and six nodes, with none.
Three clusters had a takeover under 0.1.0, were migrated, and had a new write-off. Each kept its balances. That was done by hand, and has no test.

## What it does not do
- Lost voters that count no survivor as a voter, and reach no node or master that has the fence, can form a second group. So can a command that is given an outdated file, if no node that it reaches has a newer one.
- A node that cannot save its cluster file stops the command after the freeze. It must be stopped and named.
- A sole survivor that reboots before its group has grown again needs another write-off.
- If two machines are lost and others have restarted, the clocks still wait. The command then installs every log, but exits with 1 and says so.

## Tests that went, because their fault did
The lost are now removed by one entry, which only the best log gets first. So no replica can lead before that removal, or log its own write-off, or wait for a peer's claim.
`three_of_five_that_return_at_any_stage_after_their_write_off_are_taken_in` and the rest of `interrupted_write_offs.rs` tell what is left of these:

- `known_bug_a_survivor_that_reboots_waits…`, `known_bug_a_survivor_that_has_only_logged…`, `known_bug_a_survivor_ignores_a_leader…`
- `a_written_off_voter_that_catches_up_before_its_removal_is_refilled`, `a_second_write_off_ends_a_rebooted_survivors_wait…`
- `a_replica_that_has_applied_its_own_write_off…`, `a_replica_that_has_only_logged_its_own_write_off…`
- `a_replica_that_its_own_log_writes_off_can_be_the_next_survivor`, `a_survivor_that_has_applied_its_own_write_off…`

| others that went | why |
|---|---|
| `known_bug_a_voter_that_a_write_off_frees…`, `a_learner_takes_over_with_the_vote…` | Retold as `one_write_off_frees_a_voter_that_is_behind_a_learner`. |
| `without_seeking_the_best_copy…`, and the halves of two stories that ran without `far-skips` or without asking spares | A write-off no longer rests on those safeguards. |
| `a_retired_node_does_not_take_over_unless_the_file_has_it_as_a_survivor` | A retired node needs no mark. |
| The four unit tests of `words.rs`, and six about claims, former ids, skips and the search for a better copy | The code is gone. `replica/tests/write_off.rs` has eight for the two orders. |

## Tests that changed
- Two known bugs pass as they were told: `a_survivor_that_was_written_off_in_turn_keeps_no_empty_node_from_being_filled` and `a_power_cut_during_a_drain_does_not_wait_for_a_former_survivor`.
  The seventh, `the_check_of_write_offs_does_not_object_to_a_deposed_leader`, already passed.
- Stories that left returning nodes held now assert that none serves an old generation, since fenced nodes are refilled.
- Stories that read a replica's ruling now count installs, or read the command's refusal.
- Three stories in which a retired node did not take over, and one with a revoked node, now assert that the write-off succeeds.
- Stories of learners, moved replicas and former ids (`new_ids.rs`) need one command where they needed two. No replica goes back to a former id.
- A second write-off always has a higher term. `a_write_off_to_a_term_nearby…` became `a_survivor_does_not_lead_after_two_write_offs_during_one_step_back`.
- `a_replica_that_has_applied_what_was_given_up_is_refilled` became `a_frozen_replica_takes_no_late_append…`.
- With real processes, a request from before a restart is now a freeze from before one, and the write-off through `Admin.Release` is now the command.
  The test of survivors' marks became `a_write_off_installs_the_log_of_a_retired_node`, and an old host is given its old cluster file.
