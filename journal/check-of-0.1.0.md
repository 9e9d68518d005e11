# The promises of 0.1.0, checked

These are the 49 things that were promised at a56edbc, each with its latest verdict: 21 held, and 28 are broken.
The list is frozen. Rewording a document takes no row off it, so a wait that [promises.md](../docs/promises.md) now allows can still break a row here.

*Held* means only that the named checks saw no breach. *Broken* means that a run or a `known_bug_` test shows one, however rare its case.
One fault can break several rows, and each of those is counted. The README's [known issues](../docs/known-issues.md) describe each, and `cargo test --workspace known_bug_` runs their tests.

## The check
It was run on a release build of abe3501, by someone who wrote none of the code. Its recorder and checker share none with the project.
Every node is its own process, and things are broken under load. All that clients send and get back is a *record*, named `scenario:seed`, which is compared with a ledger rebuilt from their answers.

- **54 records,** with 26 million tries and 3,100 faults. **None has a lost transfer, a stale read or a transfer out of order.** A control that rewinds every disk was caught. One record was marked as failed by a fault of its script, which asked for a write-off when every group had a leader.
- **85 of the 89 scripts that once showed a bug** were played, and none shows it. Ten have steps that are now refused, and were played on from there. The other four judge a wait.
- **The 17 pieces of `checkers/audit/at-once`** all ran to their end, and saw no violation in 17.5 million tries.
- **Aimed scripts** found nothing new. [The stop that they found at 52fd475](bugs/survivor-under-a-new-id.md) is mended (D32).

The data was in memory, and the host was busy. Five runs with steps gave no record, since the masters did not step together, and each was played anew. The script that spoils a copy's terms missed its aim in four runs of five.

**What this does not cover.** Stock NTP servers were not played, and the `known_bug_` tests are left to CI. Waits were last timed at 52fd475, on cores of their own, in a check of 68 records that also had no wrong answer.
A row that rests on those timings, or only on tests, keeps that commit. Two changes of the code lie between the two: the mend of that stop, and [the exit code of `release`](bugs/release-by-a-few.md).

## Long runs
At abe3501, `meridian chaos --seconds 1800 --seed 73501` found no violation in 368,000 transfer lines and 355,000 reads. It had to release 48 replicas.

**Of 100,000 new seeds, 40 fail** (`meridian sim --seeds 16300000..16400000`). None shows a lost transfer or a wrong answer, but a seed ends at its first objection. Most were matched to a known issue by their faults and last state alone.

| the known issue | seeds | one of them |
|---|---|---|
| A restored leader and its rebooted peers wait for each other. The simulated operator does not play all of the runbook's way out. | 17 | 16308210 |
| A peer's process was down during a step of stock servers | 10 | 16303404 |
| A step beside a lost disk | 5 | 16346364 |
| A step after two dead machines were replaced | 2 | 16303652 |
| A step that is undone, on wide clocks | 2 | 16368468 |
| A survivor ignores its leader | 1 | 16394161 |
| A rejection on slow disks | 1 | 16383122 |
| The simulator objects wrongly | 2 | 16333074, 16399849 |

## The original requirements
| # | promise | verdict | commit | how it was checked |
|---|---|---|---|---|
| B1 | A confirmed commit survives any minority of a shard's replicas crashing, and every later read includes it. | **broken** | 52fd475 | `limit_a_former_cluster_restored_with_its_old_file_serves_an_old_ledger`, and the tests of B7. |
| B2 | If A's confirmation reached a client before B began, B's timestamp is greater than A's. | **broken** | 52fd475 | `limit_three_frozen_machines_misorder_the_transfers_of_two_clients`. |
| B3 | A snapshot at t has exactly the commits at or below t on all shards, or it waits or is refused; it is never partial. | **broken** | abe3501 | `known_bug_a_restored_leader_that_no_master_remembers_commits_below_a_read`. With masters that remember, it held: `restored-leader-alone:291367`. |
| B4 | A node whose error bound exceeds 10 ms refuses timestamps and commits. | held | abe3501 | `clocks:411924`, and seven more records in which a node was asked past 10 ms. |
| B5 | Killing, pausing, cutting off or restarting a node may cost time, but never a right answer. | **broken** | abe3501 | The tests of B2 and B6. It held in `storm:331500` and `storm-wan:839887`. |
| B6 | A node that comes back with an old or empty disk catches up before it votes or answers. | **broken** | abe3501 | Snapshots of running machines: `known_bug_a_restore_that_no_machine_remembers_is_hidden_by_a_counter_set_forward`. Plain old and empty disks held: `disks:41755`, `tails-five:167631`. |
| B7 | Data that was confirmed as saved is never lost. | **broken** | 52fd475 | `known_bug_a_counter_that_catches_up_at_once_hides_a_restore`, and the others that the README lists for lost transfers. |
| B8 | Intervals contain real time, and a master that loses its reference (30 ms) or lies is filtered out and does not widen them. | **broken** | abe3501 | Two time lines cannot both contain real time: the test of D15. Bad masters were filtered out in `clocks:411924`. No time line is checked within 2 s of a step. |
| B9 | A node that was paused for 3 s serves no stale read, and commits below no acknowledged timestamp. | **broken** | abe3501 | Only with several frozen machines: the tests of B2. One frozen node held: `clocks:411924`. |

## The documents
| # | promise | verdict | commit | how it was checked |
|---|---|---|---|---|
| D1 | A decline and an opened wallet are as durable as a confirmed transfer, and a later lookup shows the outcome and its content. | **broken** | 52fd475 | No lookup shows a transfer that is lost: the tests of B7. |
| D2 | The timestamp of a transfer or strong read lies between the true times of its first request and its first final reply. | **broken** | 52fd475 | The tests of B2. |
| D3 | `Now`, on any node, has an `earliest` above every transfer confirmed before the call. | **broken** | abe3501 | `limit_a_write_off_of_two_machines_forgets_the_time_that_they_told_another_client`. A drain alone held: `silent-drain:499337`. |
| D4 | A step of all sources, either way, breaks no promise on nodes that hear their masters; none answers from below a time proved past, also across restarts. | **broken** | abe3501 | The test of D3. It held in `steps:454014`, `step-restart:18602`, `step-masters-die:127658` and `quick-answers:206563`. |
| D5 | Such a step pauses service for at most the step back plus 1 s (1.5 s if it undoes a step forward of the last 1.4 s; 1 s more, or 2.8 s from its return, for a node that was away). | **broken** | 52fd475 | `known_bug_a_step_under_stock_servers_holds_payments_for_over_a_second`, `known_bug_a_step_beside_a_lost_disk_and_a_pause_outlasts_the_next_step`, `known_bug_a_step_that_is_undone_stops_wide_clocks_for_six_seconds`, `known_bug_a_retired_node_tells_the_time_late_after_a_step`, `known_bug_a_step_after_two_dead_machines_were_replaced_stops_the_clocks`. Under our own masters it held: `waits-steps:445034`, `waits-wan:875813`. |
| D6 | Statements, journals and audits are exact at one timestamp, in the order (timestamp, owner, id), resumable from a position, and complete only with `end`, which counts the rows. | **broken** | 52fd475 | A commit below a read changes every answer at that timestamp: the test of B3. |
| D7 | A `stale` read is at most as old as asked, unless that node's clock is wrong; a read at a timestamp is at that very one, and up to 2 s ahead is waited for. | held | abe3501 | No breach in any record. |
| D8 | A node past the 10 ms bound hands its groups over, goes on replicating and comes back by itself. | held | abe3501 | `clocks:411924`. |
| D9 | An identity (owner, id) has one final outcome however often it is sent; other legs, currency or reference are a conflict, and the order of legs does not count. | **broken** | 52fd475 | After a write-off that has lost the first outcome, which is beyond the assumptions: the test of D10. |
| D10 | Money is conserved, no wallet passes its limit, and every decline is justified at its timestamp, never by contention. | **broken** | 52fd475 | A resend after a write-off posted a transfer twice, which `sim/tests/commit/half_applied.rs` now shows to be mended. It takes the loss of most of a group's disks, which is beyond the assumptions. |
| D11 | A request that ends `refused` or `invalid` had no effect; a started transfer ends `unknown`, never `refused`, also past its deadline; a valid request is never `invalid`. | held | abe3501 | No breach in any record. |
| D12 | Each item of a batch gets one answer; an invalid one fails alone; a batch whose columns disagree has no effect and ends the stream. | held | abe3501 | No breach in any record. |
| D13 | Each fault of a request gets its documented `Invalid.kind` in the trailer, and leaves its id free; `OpenWallets` is idempotent, and a wallet is in no snapshot from before it. | held | abe3501 | The bad requests of every record. |
| D14 | Every call needs a token of its role: an auditor cannot transfer, a payer cannot open or administer, a stranger gets nothing, on gRPC and on the HTTP port. | held | abe3501 | `truth:859971`, and the wrong tokens of every record. |
| D15 | A fault of one reference's host (pause, jump, drift, death, lost file) breaks no promise and stops no payment; there is never a second time line. | **broken** | abe3501 | A clone of a running reference made a second line. That is mended, and not yet checked again. The listed faults held: `clocks:411924`, `darkness:757076`. |
| D16 | Any number of masters may be dead, slow or unlocked, and `liars` may lie: that costs width, never truth, and clocks recover by themselves. | held | abe3501 | `darkness:757076`, `storm:331500`. Beside a dead voter, silent masters can stop a group: see D21. |
| D17 | After everything has stopped, the processes start in any order and time resumes by itself above all that was said (a cold start ends within 30 s). | **broken** | abe3501 | `known_bug_starved_nodes_with_many_groups_stay_down_after_a_restart_of_all`. On sound links it held: `clocks:411924`, `darkness:757076`. |
| D18 | One node's hung or slow disk costs any caller, also of that node, at most 1 s (three round trips more across regions, as in D19 to D21). | held | 52fd475 | At most 0.36 s: `waits:891959`, `waits-wan:875813`, `waits-often:930470`. |
| D19 | One link cut, either way or both, or a ring of up to six nodes, costs any caller at most 1 s. | held | 52fd475 | At most 0.45 s in one region and 0.90 s in three: the runs of D18, and the script `ring_across_regions`. |
| D20 | One node killed or paused costs the Rust pipeline at most 250 ms (one call at a time: 400 ms; across regions or over 64 nodes: 1 s), and nothing is missed. | **broken** | 52fd475 | `known_bug_a_slow_outcome_slows_a_failover_just_after_it`. Otherwise the pipeline waited at most 156 ms, and 646 ms across regions: `waits:891959`, `waits-wan:875813`. Single calls were not timed. |
| D21 | With one node down, a restart of another's process costs their shards at most 2 s after it is up. | **broken** | 52fd475 | `known_bug_a_peer_that_returns_during_a_restart_stops_a_group_beside_a_dead_node`, `known_bug_a_referee_that_reboots_during_a_cut_stops_a_group_beside_a_dead_node`, `known_bug_a_restart_that_hears_no_master_for_long_waits_for_a_dead_voter`, `known_bug_a_restart_after_minutes_of_drift_waits_for_a_dead_voter`. Otherwise at most 0.94 s: `waits:921856`, `waits-wan:875813`. The script `restart_backlog` held too. |
| D22 | A node that loses 5% of its packets, is 20 ms late or is starved of CPU costs nothing after 5 s: the p99 is within twice the healthy one. | **broken** | 52fd475 | `known_bug_a_starved_leader_whose_word_is_over_20_s_late_keeps_its_group`, a simulated seed that was found later. It held in `late:563448`, `loss:402026`, and three runs of the script `starved_never_sick`. A fourth gave no verdict, since reads were slow before the fault. In it the node took 9.6 s to say that it was sick, and 43% of the requests were missed. |
| D23 | Once faults stop, every resent transfer gets its outcome, no Prepare stays open, and every group returns to its wanted nodes and leader. | **broken** | abe3501 | `known_bug_a_freeze_beside_a_lost_disk_stops_the_group`, which `crowd:268864` showed at 52fd475, and `known_bug_a_survivor_that_was_written_off_in_turn_keeps_an_empty_node_from_being_filled`. It held in `crowd:676690`. See also D32, and the README's other stops. |
| D24 | The replicas of a node that is gone are remade unaided after `heal_after_s`, with no write-off; it may return on any disk or be replaced at any moment. | held | abe3501 | `healing:178520`. |
| D25 | `add-node`, `drain`, `replace` and `rebalance` lose nothing and finish under load, even if interrupted; of two changes at once, one is refused. | **broken** | abe3501 | `known_bug_a_power_cut_during_a_drain_waits_for_a_former_survivor`. It held in `moves:677075`, `power:534257` and `rebalance:35644`. |
| D26 | Damage costs only the replicas that it can have touched, gives no answer, does not spread, and is repaired unaided while a sound majority remains. | held | abe3501 | `disks:41755`, `history:285396`. For damage that no checksum shows, see D31. |
| D27 | No process ends by itself, except for a failed write (exit 74) or two unreadable labels; a panic means that a promise was about to break. | held | abe3501 | Every record. |
| D28 | On SIGTERM a node hands over, so that no request waits for an election, and ends within 6 s. | held | abe3501 | Only by the 6 s: `moves:677075`, `full:891822`. |
| D29 | `status` exits with 1 if a group cannot commit (after 1.5 s for an election), `--wait` tells truly whether the state was reached, and the health checks and metrics agree. | held | abe3501 | Only by exit codes: `truth:859971`. |
| D30 | Commands exit with 0 when done, 1 for a decline, any failure or a failed check, and 2 for bad usage; `--json` survives 2⁵³. | held | abe3501 | `commands:768114`, `rebalance:35644`. |
| D31 | A replica with wrong balances stops within a minute, and one with a wrong history within seconds; a wrong copy is never installed; a breach stops its group's transfers. | **broken** | abe3501 | `known_bug_a_copy_of_a_wrong_leader_outvotes_the_right_replica`, `known_bug_a_leader_that_missed_a_breach_goes_on_until_the_next_digests`. The script `resume` saw the second: 2 more transfers. The script `wrong` had its balances, histories and copies caught in time. |
| D32 | A lost majority stops its group alone and erases nothing; `release` and `--write-off` lose nothing within the assumptions, pass over no better copy, and fail if a group stays leaderless. | **broken** | abe3501 | `known_bug_a_step_beside_a_lost_disk_stops_the_clocks_once_a_node_has_been_retired` stops more than the group. In seven runs of the script `retaken`, [a survivor under a new id](bugs/survivor-under-a-new-id.md) went on after at most two write-offs, or once the lost were back. Write-offs lost nothing: `write-off:166029`, `tails-keeper:805285`, `absences:129091`. |
| D33 | A node that runs twice, or is restored from a snapshot, gives no wrong answer; parted cluster files stop no transfer and erase nothing. | **broken** | abe3501 | The test of B6, and `known_bug_a_group_that_only_a_new_node_can_lead_is_cut_off_by_a_parted_file`. It held in `twins:699451` and `parted:407914`. |
| D34 | A copy of a replica ends however long history is, if that grows at under a third of its speed, and resumes after restarts. | held | abe3501 | The script `growth`, at 0.31 of the copy's speed and with both ends restarted. |
| D35 | A power cut or a full disk loses nothing confirmed; a folder with data is never formatted, nor used by two processes or by another node. | held | abe3501 | `power:534257`, `full:891822`, `commands:768114`. |
| D36 | No caller can stop payments: each limit of api.md holds and is named in its refusal, callers cost at most 2.5 GiB, no message is over 4 MiB, and a job that cannot fit is `LEDGER_FULL` before it opens anything. | **broken** | abe3501 | `known_bug_a_flood_that_keeps_its_connections_open_keeps_out_callers_at_its_own_address`, `known_bug_a_few_calls_of_each_size_keep_the_pages_of_many`. In the script `memory`, callers cost 1.4 GiB. |
| D37 | A request is not started after its deadline, and a long answer has a part at least once a second. | **broken** | abe3501 | `known_bug_a_long_answer_shows_life_while_it_waits_for_its_timestamp`. A script saw 1.9 s of silence. |
| D38 | The Rust and Python clients never call a transfer refused or invalid after an unknown try, never call a read unknown, and resume statements and journals at the same timestamp. | held | abe3501 | The scripts `python_client`, and `rejections` for both clients. Rust's reads and resumed answers were not played. |
| D39 | Peers need the cluster's certificate, time answers its key, and faults `allow_faults` and the operator's token; without keys nothing listens beyond loopback unasked; secrets are never logged. | held | abe3501 | The script `keys`, and `commands:768114`. An edit of `allow_faults` reaches a clock only when its process restarts. |
| D40 | Changing masters that keep the same time pauses nothing, and a faulty or older cluster file is ignored. | held | abe3501 | `commands:768114`, and the script `limits`. |
