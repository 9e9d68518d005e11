# The usual words

**The problem.** A review of b8292828 found that a newcomer could follow a payment through the code, but not a recovery. The glossary had 77 rows of private words.
`Standing` named four types, `Proof` two, and "line" three things. Tests were filed by metaphor, and a failure report could say only `nor_does_a_slow_disk`.

**What was chosen.** One mechanical pass over whole identifiers, straight after the engine was cut into crates (15bbed90). A name with several meanings was renamed by folder.
That commit holds nothing else, so a branch from before it could be renamed in the same way and take the commit as merged. To rename each file when it is next rewritten would have left two vocabularies side by side.
The journal keeps the words of its day, and the tables below translate them.

**How it was checked.** The string literals, the counters and the types that derive serde's or clap's traits were compared before and after. Four panic messages differ, and no key does: `CommandResult::command` is still written as `word`.

**What went wrong on the way.** A first rule for "token" also rewrote a comment about callers' tokens. "Guest" means a virtual machine outside the engine, so that rule stops at the engine's crates.

**What was left.**

- Names that users see: counters such as `tenures`, `vettings`, `hopes_met` and `hasty`, the safeguard `Tokens`, and the file `link-tokens`. "Ride" and "hasty" stay in the code too, to match their metrics.
- `Lane`, which is explained in the glossary, and `Book` and the store's `Edition`, since the store was being rewritten.
- The models keep their words, and many comments in `commit` and `replication` still say "tenure" or "bid". `Report`, `Place`, `Vote` and `Run` each still name several types.
- The tests' new names were made from their old names, their neighbours and their comments, and only some were checked against their bodies.

## The manual's words

For 0.5.0 the manual was rewritten, since it had grown to 51,000 words and five words in it had several meanings each. It is now divided by reader. It leaves out what `--help`, the `.proto` files and the modules' headers already say.
The pages kept their names and nearly all their headings, because messages, alerts and this journal point to them.

| the word now means only | its other meaning became |
|---|---|
| *freeze:* of a wallet | A machine is *suspended*, and a write-off *stops* a replica. |
| *reference:* a payment's text | A *simulated source* of time. |
| *held:* of money | A replica is *recovering*. |
| *release:* of the software | A *forced rejoin*. |
| *terms:* of a wallet | Always *Raft term*. |

A disk that was "put back" is now *rolled back*. The commands `release`, `reference` and `fault freeze`, and the role `held` in JSON and the metrics, keep their names, since scripts use them.

## Identifiers

Variables and fields that are named after a type followed it. An old name that stands twice had two meanings.

| area | old | new |
|---|---|---|
| Operator commands | `Word` | `OperatorCommand` |
| Operator commands | `ClockWord` | `ClockCommand` |
| Operator commands | `LateWords` | `LateCommands` |
| Operator commands | `take_word` | `handle_command` |
| Operator commands | `take_clock_word` | `handle_clock_command` |
| Operator commands | `words_for` | `commands_for` |
| Operator commands | `word_for_clock` | `command_for_clock` |
| Operator commands | `watch_words` | `check_commands` |
| Operator commands | `status_before_words` | `status_before_commands` |
| Operator commands | `has_had_words` | `has_had_commands` |
| Handover | `word` | `timeout_now` |
| Operator commands | `word` | `command` |
| Operator commands | `Ruling` | `CommandResult` |
| Restarts | `Standing` | `RollbackEvidence` |
| Restarts | `bars_release` | `reason_to_refuse_release` |
| Restarts | `stand` | `set_rollback_evidence` |
| Restarts | `Proof` | `CleanRestart` |
| Restarts | `weigh_proof` | `rejoin_if_backed` |
| Restarts | `Fence` | `CrashVector` |
| Restarts | `bar` | `recovery_target` |
| Restarts | `lower_bar` | `lower_recovery_target` |
| Restarts | `Roster` | `RecoveringMembers` |
| Restarts | `start_anew` | `start_new_incarnation` |
| Restarts | `quiet_ahead` | `silent_voters_with_longer_logs` |
| Restarts | `weigh_reports` | `rejoin_if_reports_suffice` |
| Restarts | `weigh_answers` | `act_on_poll_answers` |
| Restarts | `vetting` | `validation` |
| Forced recovery | `Salvage` | `ForcedRecovery` |
| Forced recovery | `is_defied` | `has_conflicting_recovery` |
| Forced recovery | `has_parted_from` | `has_diverged_from` |
| Forced recovery | `is_out_with` | `is_removed_according_to` |
| Forced recovery | `is_in_the_way` | `holds_discarded_entries` |
| Forced recovery | `is_outlived_by` | `is_made_redundant_by` |
| Forced recovery | `weigh_write_off` | `decide_write_off` |
| Elections | `Replica::line` | `Replica::wanted_nodes` |
| Elections | `acting_line` | `leader_preference` |
| Elections | `place_in_line` | `election_rank` |
| Elections | `is_orphaned` | `has_long_lacked_leader` |
| Elections | `meet_rival` | `break_candidate_tie` |
| Elections | `meet_voters` | `greet_voters` |
| Elections | `date` | `set_expiry` |
| Elections | `beat` | `send_heartbeats` |
| Elections | `is_hopeless` | `is_leader_too_slow` |
| Elections | `Shortcut` | `EarlyCommit` |
| Elections | `take_shortcut` | `advance_early_commit` |
| Elections | `Likeness` | `LogMatch` |
| Elections | `first_unlike` | `first_mismatch` |
| Elections | `line` | `preference` |
| Elections | `LOYALTY` | `LEADER_STICKINESS` |
| Handover | `heir` | `handover_target` |
| Handover | `backed_heir` | `backed_handover_target` |
| Handover | `is_overtaken` | `has_expired` |
| Handover | `loss_by_moving` | `latency_cost_of_moving` |
| Handover | `turn_in_spread` | `handback_delay` |
| Time | `Proof` | `ProvedPast` |
| Time | `bar` | `min_timestamp` |
| Time | `Company` | `ThirdClockRule` |
| Time | `company` | `third_clock` |
| Time | `borne_out_within` | `agreed_within` |
| Time | `Halfway` | `AwaitingThirdClock` |
| Time | `deputy` | `last_third_clock` |
| Time | `Memory` | `SavedTimeTrust` |
| Links | `Token` | `Nonce` |
| Links | `KeptTokens` | `KeptNonces` |
| Links | `echoed_token` | `echoed_nonce` |
| Links | `recall_tokens` | `restore_nonces` |
| Links | `keep_tokens` | `keep_nonces` |
| Links | `take_tokens` | `check_nonces` |
| Links | `draw_tokens` | `draw_nonces` |
| Links | `flush_tokens` | `flush_nonces` |
| Links | `heeds_tokens` | `checks_nonces` |
| Links | `SEQUEL` | `NEXT_FRAME` |
| Links | `has_sequel` | `promises_next_frame` |
| Links | `bereft` | `peers_missing_frames` |
| Links | `end_dry_streams` | `end_idle_streams` |
| Links | `ROLL_CALL` | `LIVENESS_CHECK` |
| Links | `roll_called_at` | `region_pinged_at` |
| Links | `Vitals` | `HealthReport` |
| Links | `Brief` | `CompactSpan` |
| Links | `Examination` | `GroupsHealth` |
| Links | `fellows` | `heartbeat_peers` |
| Links | `Trips` | `PeerLatency` |
| Links | `Way` | `RelayHeader` |
| Links | `Errand` | `LinkAction` |
| Links | `new_line` | `new_series` |
| Links | `kept_line` | `kept_series` |
| Links | `may_begin_line` | `may_begin_series` |
| Links | `line` | `series` |
| Links | `roll` | `liveness` |
| Links | `fitting` | `validation` |
| Commit | `Memory` | `VoteState` |
| Commit | `Standing` | `DependencyState` |
| Commit | `Ruling` | `EscrowVerdict` |
| Commit | `Bid` | `ClaimRequest` |
| Commit | `Crowd` | `ContendedWallet` |
| Commit | `Crowded` | `Contended` |
| Commit | `crowd` | `contended` |
| Commit | `crowded` | `as_contended` |
| Commit | `spare_crowds` | `spare_contended` |
| Commit | `Lows` | `LowBalances` |
| Commit | `Seniority` | `RetryAges` |
| Commit | `Backing` | `FundsCheck` |
| Commit | `Unfit` | `LookupError` |
| Commit | `Then` | `AfterCommit` |
| Commit | `Rare` | `RareAfterCommit` |
| Commit | `Comparisons` | `SumChecks` |
| Commit | `Underway` | `PendingTransfer` |
| Commit | `rule_on_own` | `schedule_own` |
| Commit | `rule_on_guest` | `schedule_remote` |
| Commit | `hopes` | `deferred_declines` |
| Commit | `may_hope` | `may_defer_decline` |
| Commit | `review_hopes` | `review_deferred_declines` |
| Commit | `stop_hoping` | `end_deferral` |
| Commit | `bar_to` | `refusal_for` |
| Commit | `doubt_about` | `uncertain_lookup_answer` |
| Commit | `is_meant` | `matches_trace` |
| Commit | `is_sought` | `has_recent_waiters` |
| Commit | `be_patient` | `defer_wait_die` |
| Commit | `end_patience` | `apply_deferred_wait_die` |
| Commit | `step_aside` | `back_off` |
| Commit | `stepped_aside` | `backed_off` |
| Commit | `end_rests` | `retry_after_backoff` |
| Commit | `Tenure` | `Leadership` |
| Commit | `begin_tenure_if_due` | `begin_leadership_if_due` |
| Commit | `end_lost_tenure` | `end_lost_leadership` |
| Commit | `give_up_hopes` | `flush_deferred_declines` |
| Commit | `Guest` | `RemoteAttempt` |
| Commit | `guest` | `remote` |
| Commit | `abort_guest_after_loss` | `abort_remote_after_loss` |
| Commit | `evict_guest` | `evict_remote` |
| Commit | `has_far_guest` | `has_far_coordinator` |
| Commit | `is_full_for_guests` | `is_full_for_remote_attempts` |
| Commit | `is_guest` | `is_remote_attempt` |
| Commit | `overtaken_guests` | `overtaken_remote_attempts` |
| Commit | `prefetch_guest` | `prefetch_remote` |
| Commit | `retry_guest` | `retry_remote` |
| Commit | `sweep_guests` | `sweep_remote_attempts` |
| Commit | `unpark_guest` | `unpark_remote` |
| Commit | `Visitors` | `ParticipantVotes` |
| Commit | `Vet` | `WalletCheck` |
| Commit | `Vetted` | `WalletsChecked` |
| Commit | `Unvetted` | `Unchecked` |
| Commit | `Vetting` | `PendingWalletCheck` |
| Commit | `is_vetted` | `are_wallets_checked` |
| Commit | `answer_vet` | `answer_wallet_check` |
| Commit | `begin_vetting` | `begin_wallet_check` |
| Commit | `end_vetting` | `end_wallet_check` |
| Commit | `vettings` | `wallet_checks` |
| Commit | `sweep_vettings` | `sweep_wallet_checks` |
| Commit | `Finding` | `WalletCheckResult` |
| Reads and turns | `Reading` | `ReadMode` |
| Reads and turns | `stir` | `reseed_ids` |
| Reads and turns | `Decision` | `AdmissionDecision` |
| Reads and turns | `stir_ids` | `reseed_call_ids` |
| Reads and turns | `stir` | `mark_dirty` |
| Reads and turns | `stirred` | `dirty` |
| Reads and turns | `any_stirred` | `any_dirty` |
| Reads and turns | `each_stirred` | `each_dirty` |
| Reads and turns | `reads_stirred` | `reads_dirty` |
| Reads and turns | `stir_all` | `mark_all_dirty` |
| Reads and turns | `stir_others` | `mark_others_dirty` |
| Reads and turns | `stir_wallet` | `mark_wallet_dirty` |
| Reads and turns | `stir_lingering` | `mark_lingering_dirty` |
| Reads and turns | `Books` | `StoreBacklog` |
| Reads and turns | `Letter` | `DeferredMessage` |
| Reads and turns | `letter` | `deferred` |
| Reads and turns | `calm` | `retain_dirty` |
| Reads and turns | `check_wallets` | `scrub_wallets` |
| Reads and turns | `Checking` | `Scrub` |
| Reads and turns | `is_borne_out` | `is_confirmed_by_majority` |
| Other crates | `Standing` | `SyncState` |
| Other crates | `Standing` | `Lifecycle` |
| Other crates | `Edition` | `FileVersion` |
| Other crates | `encode_edition` | `encode_file_version` |
| Other crates | `decode_edition` | `decode_file_version` |

## Source files

| old, under `crates` | new name |
|---|---|
| `commit/src/ledger/visitors.rs` | `participant_votes.rs` |
| `commit/src/leader/vetting.rs` | `wallet_check.rs` |
| `commit/src/leader/escrow/crowd.rs` | `contended.rs` |
| `ordering/src/company.rs` | `third_clock.rs` |
| `links/src/roll.rs` | `liveness.rs` |
| `links/src/links/tokens.rs` | `nonces.rs` |
| `protocol/src/ports/tokens.rs` | `nonces.rs` |
| `protocol/src/wire/fitting.rs` | `validation.rs` |
| `node/src/tokens.rs` | `nonces.rs` |
| `node/src/peers/editions.rs` | `file_versions.rs` |
| `node/src/peers/tests/editions.rs` | `file_versions.rs` |
| `replication/src/replica/fence.rs` | `crash_vector.rs` |
| `replication/src/replica/proof.rs` | `clean_restart.rs` |
| `replication/src/replica/salvage.rs` | `forced_recovery.rs` |
| `replication/src/replica/shortcut.rs` | `early_commit.rs` |
| `replication/src/replica/vetting.rs` | `validation.rs` |
| `replication/src/replica/words.rs` | `commands.rs` |
| `replication/src/replica/tests/vetting.rs` | `validation.rs` |
| `replication/src/replica/tests/words.rs` | `commands.rs` |
| `sim/src/world/words.rs` | `commands.rs` |

## Test files

The simulator had 32 test programs and now has nine (491358a7), with the same 676 test functions.

| old, under `crates/sim/tests` | new |
|---|---|
| `second_clock.rs` | `clocks/second_clock.rs` |
| `timekeeping.rs` | `clocks/time_sources.rs` |
| `damage.rs` | `disks/damage.rs` |
| `digests.rs` | `disks/divergence.rs` |
| `digests/catching_up.rs` | `disks/divergence/catching_up.rs` |
| `sick_disk.rs` | `disks/sick_disk.rs` |
| `slow_copies.rs` | `disks/slow_copies.rs` |
| `slow_disks.rs` | `disks/slow_disks.rs` |
| `cut_links.rs` | `links/cut_links.rs` |
| `late_leader.rs` | `links/low_bandwidth.rs` |
| `far_regions.rs` | `links/far_regions.rs` |
| `failover.rs` | `nodes/failover.rs` |
| `handover.rs` | `nodes/handover.rs` |
| `long_waits.rs` | `nodes/successive_faults.rs` |
| `paused_leader.rs` | `nodes/paused_leader.rs` |
| `sick_node.rs` | `nodes/sick_node.rs` |
| `returning_follower.rs` | `nodes/returning_follower.rs` |
| `bounded_recovery.rs` | `nodes/bounded_recovery.rs` |
| `real_clients.rs` | `load/real_clients.rs` |
| `contention.rs` | `load/contention.rs` |
| `load.rs` | `load/bench.rs` |
| `overload.rs` | `load/overload.rs` |
| `wide_transfers.rs` | `load/wide_transfers.rs` |
| `far_participant.rs` | `commit/far_participant.rs` |
| `orphaned_prepare.rs` | `commit/orphaned_prepare.rs` |
| `riders.rs` | `commit/dependency_cycles.rs` |
| `deadlines.rs` | `commit/deadlines.rs` |
| `removed_voter.rs` | `membership/removed_voter.rs` |
| `clocks/bar.rs` | `clocks/step_back.rs` |
| `clocks/blind.rs` | `clocks/missed_step.rs` |
| `clocks/hurried.rs` | `clocks/two_node_region.rs` |
| `clocks/old_lines.rs` | `clocks/partial_steps.rs` |
| `clocks/pauses.rs` | `clocks/step_downtime.rs` |
| `clocks/support.rs` | `clocks/isolated_minority.rs` |
| `clocks/seen.rs` | `clocks/client_timestamps.rs` |
| `membership/ghosts.rs` | `membership/replaced_replicas.rs` |
| `membership/in_turn.rs` | `membership/successive_old_disks.rs` |
| `membership/leaders.rs` | `membership/forgotten_votes.rs` |
| `membership/marks.rs` | `membership/process_restarts.rs` |
| `membership/parted.rs` | `membership/diverged_cluster_files.rs` |
| `membership/searches.rs` | `membership/missed_moves.rs` |
| `membership/voters.rs` | `membership/recovering_voters.rs` |
| `membership/filling.rs` | `membership/new_replicas.rs` |
| `restores/disguises.rs` | `restores/hidden_from_clocks.rs` |
| `restores/look_alikes.rs` | `restores/false_alarms.rs` |

## Tests

| old | new |
|---|---|
| `nor_does_a_link_of_the_grid` | `a_cut_link_of_the_relay_grid_costs_only_a_pause` |
| `nor_a_ring_in_which_each_node_reaches_only_two` | `links_cut_down_to_a_ring_cost_only_a_pause` |
| `nor_a_ring_in_which_every_link_crosses_between_regions` | `links_cut_down_to_a_ring_across_regions_cost_only_a_pause` |
| `nor_one_in_which_the_nodes_of_each_region_are_neighbours` | `a_ring_that_cuts_leaders_off_from_both_followers_costs_only_a_pause` |
| `nor_one_whose_detours_come_in_the_middle_of_an_election` | `a_ring_whose_detours_come_during_an_election_costs_only_a_pause` |
| `nor_does_a_strong_read_outwait_such_a_ring` | `links_cut_down_to_a_ring_do_not_block_strong_reads` |
| `an_entry_that_cannot_be_read_stops_its_replica_without_the_stores_word` | `an_unreadable_entry_stops_its_replica_although_the_store_reports_no_damage` |
| `one_against_one_neither_serves_until_the_third_decides` | `two_replicas_whose_digests_differ_do_not_serve_until_the_third_decides` |
| `one_follower_with_the_leaders_digest_stops_it_beside_a_dead_one` | `a_breach_that_the_only_live_follower_finds_stops_a_leader_with_the_same_digest` |
| `across_regions_or_as_a_relay_it_costs_the_longer_pause_that_is_promised` | `a_failed_relay_or_node_across_regions_costs_at_most_the_promised_pause` |
| `it_outlives_a_leader_that_never_knew_of_it` | `a_transfer_confirmed_by_a_followers_vote_outlives_that_followers_leader` |
| `a_strong_read_has_it_although_the_leader_has_yet_to_apply_its_prepare` | `a_strong_read_has_a_confirmed_transfer_whose_prepare_the_leader_has_yet_to_apply` |
| `one_copy_on_disk_is_not_enough` | `a_prepare_on_only_one_disk_confirms_no_transfer` |
| `two_copies_of_five_are_not_enough` | `a_prepare_on_two_disks_of_five_confirms_no_transfer` |
| `so_does_a_leader_whose_far_followers_are_starved` | `a_leader_whose_far_followers_are_starved_carries_what_it_can` |
| `so_it_does_across_regions` | `a_rolling_restart_across_regions_costs_a_request_under_four_round_trips` |
| `an_heir_that_was_paused_does_not_unseat_the_leader_when_it_wakes` | `a_paused_handover_target_does_not_unseat_the_leader_when_it_wakes` |
| `what_an_heir_kept_is_served_elsewhere_if_it_dies` | `requests_queued_at_a_handover_target_that_dies_are_served_elsewhere` |
| `a_leader_that_calls_off_a_handover_serves_nothing_beside_its_heir` | `a_leader_that_calls_off_a_handover_never_serves_beside_its_target` |
| `followers_desert_a_sick_leader_whose_word_to_its_heir_comes_too_late` | `followers_replace_a_sick_leader_whose_handover_arrives_too_late` |
| `its_late_claim_to_lead_misleads_no_front` | `a_lagging_nodes_old_claim_to_lead_misleads_no_front` |
| `a_front_that_still_takes_it_for_the_leader_asks_the_others` | `a_front_that_takes_a_lagging_node_for_the_leader_asks_the_others` |
| `as_a_follower_it_does_not_make_the_others_seem_slow` | `a_lagging_follower_does_not_make_the_others_seem_slow` |
| `it_is_not_handed_its_group_back` | `a_lagging_node_is_not_handed_its_group_back` |
| `a_leader_whose_word_of_sickness_is_late_too_loses_its_group_within_five_seconds` | `a_leader_whose_health_report_lags_loses_its_group_within_five_seconds` |
| `its_lag_holds_up_no_election_in_a_later_term` | `a_lagging_former_leader_holds_up_no_election_in_a_later_term` |
| `so_does_one_that_was_paused_twice` | `a_node_that_is_killed_after_two_pauses_costs_a_quarter_of_a_second` |
| `so_does_a_leader_that_is_killed_soon_after_a_pause_of_its_follower` | `a_leader_that_is_killed_soon_after_its_followers_pause_costs_a_quarter_of_a_second` |
| `so_does_an_heir_that_dies_at_any_step_of_a_handover` | `a_handover_target_that_dies_at_any_step_costs_a_quarter_of_a_second` |
| `so_does_one_that_is_killed_soon_after_all_lost_packets` | `a_node_that_is_killed_soon_after_all_lost_packets_costs_a_quarter_of_a_second` |
| `under_a_light_load_that_restart_leaves_a_second_to_spare` | `a_restart_beside_a_dead_node_costs_1200_ms_under_a_light_load` |
| `in_one_region` | `a_prepare_whose_coordinator_died_is_resolved_by_one_search` |
| `across_regions` | `a_prepare_whose_coordinator_died_is_resolved_by_one_search_across_regions` |
| `the_leader_may_then_come_back_on_an_old_disk` | `a_leaders_old_disk_beside_a_long_recovering_voter_loses_nothing` |
| `the_leader_may_then_lose_its_disk` | `a_leaders_lost_disk_beside_a_long_recovering_voter_loses_nothing` |
| `nor_does_a_slow_disk` | `a_slow_disk_barely_raises_the_p99_of_any_second` |
| `a_hung_disk_costs_no_second_much_of_its_p99` | `a_hung_disk_barely_raises_the_p99_of_any_second` |
| `a_leader_with_no_heir_steps_down_when_too_much_waits_for_its_disk` | `a_leader_with_no_handover_target_steps_down_when_too_much_waits_for_its_disk` |
| `nor_does_one_whose_stalls_are_spread_over_its_links` | `a_node_whose_links_stall_in_turn_costs_little_after_five_seconds` |
| `nor_does_one_whose_frames_are_late` | `a_node_whose_frames_are_late_costs_little_after_five_seconds` |
| `nor_does_one_that_is_starved` | `a_starved_node_costs_little_after_five_seconds` |
| `nor_one_that_is_starved_only_mildly` | `a_mildly_starved_node_costs_little_after_five_seconds` |
| `across_regions_it_costs_three_round_trips_at_most` | `a_sick_node_costs_at_most_three_round_trips_across_regions` |
| `and_it_says_so_within_five_seconds` | `a_badly_starved_node_says_that_it_is_sick_within_five_seconds` |
| `nor_is_it_a_relay` | `a_node_whose_frames_are_late_is_avoided_as_a_relay` |
| `nor_is_one_given_up_when_all_lose_packets_alike` | `no_lead_is_given_up_when_all_nodes_lose_packets_alike` |
| `nor_do_three_equals_lend_anything_for_their_load` | `three_equal_nodes_hand_over_no_lead_because_of_load` |
| `what_it_has_lent_for_its_load_stays_away_while_it_has_no_room` | `leads_that_an_overloaded_lane_handed_over_stay_away_while_it_has_no_room` |
| `also_if_two_syncs_hold_more_than_a_stalled_disk_may` | `payments_go_on_when_two_slow_syncs_hold_more_than_a_stalled_disk_may` |
| `and_while_one_stays_slow_beside_a_dead_node` | `payments_go_on_while_one_disk_stays_slow_beside_a_dead_node` |
| `nor_if_the_participants_leader_is_lost_as_it_learns_of_that` | `an_attempt_whose_abort_was_missed_is_not_posted_after_the_participants_leader_is_lost` |
| `a_strong_statement_journal_and_audit_have_every_confirmed_transfer` | `strong_reads_through_nodes_that_missed_a_step_have_every_confirmed_transfer` |
| `a_wallet_that_is_open_can_be_paid` | `an_open_wallet_can_be_paid_through_nodes_that_missed_a_step` |
| `a_transfer_is_not_declined_below_an_earlier_one` | `nodes_that_missed_a_step_decline_no_transfer_below_an_earlier_one` |
| `hurried_masters_keep_the_order_while_all_sources_step` | `a_region_of_two_keeps_the_order_while_all_sources_step` |
| `a_hasty_stamp_does_not_rest_on_a_blind_participant_alone` | `a_stamp_does_not_rest_only_on_a_participant_that_missed_a_step` |
| `blind_machines_do_not_outvote_one_that_has_seen_the_step` | `machines_that_missed_a_step_do_not_outvote_one_that_saw_it` |
| `blind_machines_that_both_serve_do_not_outvote_one_that_has_seen_the_step` | `serving_machines_that_missed_a_step_do_not_outvote_one_that_saw_it` |
| `a_newer_proof_prolongs_a_wait_that_a_blind_vote_has_stopped` | `a_newer_proof_prolongs_a_wait_cut_short_by_a_node_that_missed_the_step` |
| `one_blind_replica_serves_no_stale_strong_read` | `a_replica_that_missed_a_step_serves_no_stale_strong_read` |
| `payments_go_on_after_a_step_back` | `payments_between_far_regions_go_on_after_a_step_back` |
| `nor_for_those_that_have_heard_of_their_drain_since` | `no_restart_waits_for_machines_that_have_since_heard_of_their_drain` |
| `that_pause_ends_by_itself_and_narrow_clocks_have_none` | `the_pause_after_an_undone_step_ends_unaided_and_is_short_for_narrow_clocks` |
| `all_nodes_are_replaced` | `clocks_wait_for_no_retired_node_after_all_nodes_are_replaced` |
| `half_of_the_nodes_are_drained` | `clocks_wait_for_no_retired_node_after_half_of_the_nodes_are_drained` |
| `dead_nodes_are_replaced_in_turn` | `clocks_wait_for_no_retired_node_after_dead_nodes_are_replaced_in_turn` |
| `a_node_is_replaced_while_another_is_down` | `clocks_do_not_wait_for_a_node_that_was_replaced_while_another_was_down` |
| `a_lost_region_is_drained` | `clocks_do_not_wait_for_a_lost_region_that_was_drained` |
| `the_anchors_of_a_large_cluster_are_drained` | `clocks_do_not_wait_for_the_drained_anchors_of_a_large_cluster` |
| `so_is_one_that_had_more_than_the_survivor` | `a_learner_that_had_more_than_the_survivor_is_added_again_after_a_write_off` |
| `so_is_an_emptied_node_filled` | `an_emptied_node_is_filled_while_its_link_to_the_leader_is_cut` |
| `so_can_one_of_two` | `one_of_two_new_learners_that_have_had_no_entry_can_be_the_next_survivor` |
| `it_follows_the_lost_if_they_return_before_the_second_write_off` | `a_new_learner_follows_lost_voters_that_return_before_the_second_write_off` |
| `the_first_survivor_may_return_with_its_data_after_that_takeover` | `the_first_survivor_may_return_with_its_data_after_a_takeover_under_a_former_id` |
| `so_may_the_others_while_it_is_under_way` | `lost_voters_may_return_with_their_data_during_a_takeover_under_a_former_id` |
| `it_keeps_its_new_id_beside_a_survivor_that_knows_it` | `a_new_learner_keeps_its_new_id_beside_a_survivor_that_knows_it` |
| `it_is_not_taken_for_a_twin_of_its_former_self` | `a_survivor_under_its_former_id_is_not_taken_for_a_duplicate_process` |
| `so_they_do_if_they_have_not_been_retired_themselves` | `written_off_voters_that_are_still_active_wait_for_a_retired_survivor` |
| `nor_does_one_whose_round_is_frozen` | `a_write_off_whose_round_is_frozen_does_not_end_a_search` |
| `nor_is_it_by_a_replica_that_has_not_heard_of_the_takeover` | `a_replica_that_missed_the_takeover_installs_no_checkpoint_of_a_written_off_source` |
| `a_leader_without_a_clock_hands_over_to_such_a_node` | `a_leader_without_a_clock_hands_over_to_a_node_that_one_cluster_file_lacks` |
| `such_a_node_replaces_a_leader_that_stops_or_dies_as_soon_as_any` | `a_node_that_one_cluster_file_lacks_replaces_a_lost_leader_without_delay` |
| `so_they_do_if_the_file_has_then_sent_the_group_elsewhere` | `replicas_that_are_wanted_again_and_then_moved_wait_for_the_nodes_that_had_the_group` |
| `nor_does_a_drain_that_begins_during_the_power_cut` | `a_drain_during_a_power_cut_does_not_wait_for_a_node_that_was_retired_before` |
| `a_write_off_ends_the_wait_for_one_that_was_retired_after_the_power_cut` | `a_write_off_ends_the_wait_for_a_node_that_was_retired_after_a_power_cut` |
| `nor_does_an_ordinary_election_use_the_term_of_a_forgotten_takeover` | `an_ordinary_election_does_not_reuse_the_term_of_a_forgotten_takeover` |
| `and_ends_the_attempts_that_the_first_survivor_left_open_there` | `a_group_whose_terms_have_gone_back_ends_the_first_survivors_open_attempts` |
| `nor_does_it_once_the_group_has_moved_to_other_nodes` | `the_first_survivor_does_not_lead_once_the_group_has_moved_to_other_nodes` |
| `nor_do_they_while_the_survivor_has_yet_to_remove_them` | `written_off_nodes_form_no_second_group_before_the_survivor_removes_them` |
| `those_that_had_more_than_the_survivor_keep_it_in_quarantine_and_are_refilled` | `written_off_nodes_with_longer_logs_quarantine_them_and_are_refilled` |
| `nor_if_a_step_back_has_hidden_a_freeze` | `released_written_off_nodes_form_no_second_group_when_a_step_back_hides_a_freeze` |
| `nor_a_survivor_that_went_down_in_the_middle_of_its_takeover` | `a_survivor_that_went_down_during_its_takeover_does_not_lead_after_a_second_write_off` |
| `those_that_went_on_do_not_give_way_to_a_survivor_that_they_wrote_off` | `serving_replicas_do_not_give_way_to_a_survivor_that_they_wrote_off` |
| `nor_does_the_first_survivor_lead_beside_replicas_that_it_has_never_heard_of` | `the_first_survivor_does_not_lead_beside_replicas_that_it_has_never_heard_of` |
| `so_does_one_that_has_only_logged_it` | `a_replica_that_has_only_logged_its_own_write_off_goes_on_as_a_learner` |
| `to_stop_that_replica_and_write_it_off_again_ends_the_wait` | `a_second_write_off_ends_a_rebooted_survivors_wait_for_a_written_off_replica` |
| `to_empty_that_survivors_folder_makes_the_group_whole` | `emptying_the_folder_of_a_written_off_survivor_makes_the_group_whole` |
| `the_learner_takes_over_from_there_with_that_vote` | `a_learner_takes_over_with_the_vote_of_a_voter_that_a_write_off_has_freed` |
| `two_that_were_down_together_wait_for_the_third_or_for_its_write_off` | `two_voters_that_were_down_together_wait_for_the_third_or_for_its_write_off` |
| `two_that_were_down_in_turn_go_on_without_the_third` | `two_voters_that_were_down_in_turn_go_on_without_the_third` |
| `a_tail_in_a_checkpoint_serves_again_when_that_peer_is_emptied` | `a_tail_in_a_checkpoint_serves_again_when_the_only_peer_with_it_is_emptied` |
| `nor_does_it_within_the_same_boot` | `an_old_disk_put_back_within_one_boot_does_not_outvote_the_only_other_copy` |
| `nor_does_it_with_the_mark_of_its_time` | `an_old_disk_put_back_with_its_old_mark_does_not_outvote_the_only_other_copy` |
| `so_are_short_calls_that_begin_together` | `short_calls_that_begin_together_are_charged_as_short_calls` |
| `the_same_check_objects_to_one_liar_too_many` | `an_interval_misses_true_time_with_one_liar_too_many` |
| `it_refuses_until_its_first_sync_and_while_all_masters_are_unsure` | `the_clock_refuses_until_its_first_sync_and_while_all_masters_are_unsure` |
| `it_finds_its_own_counter_broken_within_one_round` | `the_clock_finds_its_own_counter_broken_within_one_round` |
| `nor_does_a_standbys_drift_behind_a_slow_path` | `a_standbys_drift_behind_a_slow_path_stops_no_node` |
| `it_stays_true_through_two_liars_an_unlocked_master_a_queue_and_drift` | `the_clock_stays_true_through_two_liars_an_unlocked_master_a_queue_and_drift` |
| `it_finds_a_jump_by_itself_and_recovers` | `the_clock_finds_a_jump_by_itself_and_recovers` |
| `it_refuses_through_a_stall_and_recovers_after_it` | `the_clock_refuses_through_a_stall_and_recovers_after_it` |
| `it_is_a_map_whose_size_a_stuck_item_does_not_inflate` | `a_ring_is_a_map_whose_size_a_stuck_item_does_not_inflate` |
| `a_jump_that_was_taken_for_a_pause_does_not_keep_the_bar_ahead_for_good` | `a_jump_that_was_taken_for_a_pause_does_not_keep_the_min_timestamp_ahead_for_good` |
| `a_node_that_gets_no_vote_is_not_kept_below_its_bar_by_rising_proofs` | `a_node_that_gets_no_vote_is_not_kept_below_its_min_timestamp_by_rising_proofs` |
| `without_tokens_a_restore_with_no_signal_loses_a_transfer` | `without_nonces_a_restore_with_no_signal_loses_a_transfer` |
