# The tests that went with the detection of restores from timing

**The problem.** About 190 stories of the simulator tested rules that inferred a restore from clocks, or the waits that those rules caused. The rules are gone. Each story had to be told again with the host's signal, or be shown to have lost its fault.

**What was chosen.** To port them one by one would have kept near copies that differ only in how they fool a clock, and no clock is asked any more. So `sim/tests/restores` has one story with the only copy of a transfer at stake, and `hidden_from_clocks.rs` lists the ways of hiding it.
Each disguise is told with the machine as a follower and as the leader. So it also takes the place of the stories in which a leader logged a second entry behind the same disguise. They are not the same runs to the millisecond: a replacement has the old story's faults, and often other lengths.
`leaders.rs` keeps the stories in which the first entries are hard to find, `late_answers.rs` those of messages from the undone time, and `false_alarms.rs` the faults that used to be taken for a restore.
Stories of a leader's last entries that had no restore in them are in `membership/former_leaders.rs`.

**Without the signal,** each disguise is told again with a laggard that heard the undone time, and ends well. `forks.rs` has the second entries that only a checksum shows. `leaders.rs` and `late_answers.rs` are told only with the signal, since each hides the undone time from some peer.
As a control, every disguise was once told with no signal and a laggard that heard nothing. 146 of the 162 tellings then ended with a broken promise, so the stories do put a transfer at stake. The other 16 were not traced: in most the laggard has rebooted, or is too late or has no time.

**The oracle** used to excuse a restored leader for leading its term again, for a second entry, and for forgetting or replacing its last entries. With the signal it now excuses none of that. The simulated operator no longer stops and writes off a restored leader, since no group waits for that.

**What got worse.** Two processes that are down at the same moment, beside a dead third voter, now always wait for that voter or for its write-off. Before, they went on if they had been down together for under 5 s, which was a guess from timing. So known bug 16 stays, and is wider than it was.

**What went wrong on the way.** The first 1,200 seeds had one objection, and it was the simulator's. A clone was due to start while its node was down, and so woke later as a plain twin, with no signal. A snapshot is now signalled however it first wakes.
Then 3,000 seeds with restores drawn far more often had one lost entry, and that was the simulator's too. Between a restore and the exit, the old process looked like a replica that had caught up, so the seed went on to take a second disk of three.
Once peers looked for forks, one such seed in 2,500 found a fork beside a clone. A seed's second snapshot has a new process play the machine that runs on, and that one lacked a token that the clone's unfinished turn then sent. It is now given it.

In the list, a number is the known bug's in the design review of b8292828. Paths are under `crates/sim/tests`, and a replacement is named by its file and its test.

## The list

### `membership/blurred.rs`

| went | what takes its place |
|---|---|
| `a_step_back_that_is_too_small_to_be_a_break_hides_no_restore` | `hidden_from_clocks::a_step_of_the_sources_does_not_hide_a_restore`. |
| `nor_do_small_steps_forward_that_a_peer_has_missed` | `hidden_from_clocks::steps_that_the_laggard_has_missed_do_not_hide_a_restore`. |
| `nor_does_a_machine_that_has_long_had_no_time` | `hidden_from_clocks::a_machine_that_has_long_had_no_time_does_not_hide_a_restore`. |
| `known_bug_a_peer_that_is_slow_by_the_undone_time_hides_a_restore_in_its_vague_dates` (5) | `hidden_from_clocks::a_machine_that_has_long_had_no_time_does_not_hide_a_restore`. |
| `one_prompt_and_steady_peer_shows_a_restore_of_a_fifth_of_a_second` | `hidden_from_clocks::steps_that_the_laggard_has_missed_do_not_hide_a_restore`. |
| `known_bug_a_peer_that_is_slow_by_the_undone_time_hides_a_restore_in_a_step` (6) | `hidden_from_clocks::steps_that_the_laggard_has_missed_do_not_hide_a_restore`. |
| `a_peer_that_has_drifted_while_it_was_cut_off_hides_no_restore` | `hidden_from_clocks::steps_that_the_laggard_has_missed_do_not_hide_a_restore`. |
| `masters_that_were_long_silent_show_a_restore` | `hidden_from_clocks::a_counter_that_has_gained_the_undone_time_does_not_hide_a_restore`. |
| `known_bug_a_counter_that_has_gained_the_undone_time_without_masters_hides_a_restore` (7) | `hidden_from_clocks::a_counter_that_has_gained_the_undone_time_does_not_hide_a_restore`. |

### `membership/meetings.rs`

| went | what takes its place |
|---|---|
| `a_peer_whose_old_line_has_expired_gets_no_vote_from_a_restored_machine` | `hidden_from_clocks::an_old_step_back_does_not_hide_a_restore`. |
| `masters_that_have_rebooted_do_not_pass_a_restore_off_as_a_step` | `hidden_from_clocks::a_reboot_in_the_undone_time_does_not_hide_a_restore`, `hidden_from_clocks::masters_that_are_silent_or_have_forgotten_do_not_hide_a_restore`. |
| `nor_does_a_peer_that_has_lost_its_old_line_and_kept_its_mark` | `hidden_from_clocks::a_laggard_that_has_lost_its_memory_of_the_time_does_not_hide_a_restore`. |
| `nor_under_stock_servers_does_a_peer_that_has_rebooted` | `hidden_from_clocks::a_laggard_that_has_lost_its_memory_of_the_time_does_not_hide_a_restore`. |
| `nor_does_a_rebooted_peer_whose_earlier_mark_it_never_knew` | `hidden_from_clocks::a_laggard_that_has_lost_its_memory_of_the_time_does_not_hide_a_restore`. |
| `nor_does_a_peer_that_has_long_been_on_another_line` | `hidden_from_clocks::steps_that_the_laggard_has_missed_do_not_hide_a_restore`. |
| `a_restart_out_of_reach_of_all_referees_hides_no_restore` | `hidden_from_clocks::a_restart_of_the_process_does_not_hide_a_restore`, `hidden_from_clocks::steps_that_the_laggard_has_missed_do_not_hide_a_restore`. |
| `a_node_meets_its_peers_after_all_its_masters_have_rebooted` | `false_alarms::a_restart_is_proved_although_all_masters_reboot_with_it`. |
| `under_stock_servers_a_peer_that_was_long_cut_off_may_need_a_release` | `false_alarms::a_restart_is_proved_to_a_peer_that_was_long_cut_off`. |
| `a_peer_that_has_restarted_speaks_for_masters_that_have_rebooted` | `false_alarms::a_restart_is_proved_although_all_masters_reboot_with_it`. |
| `known_bug_a_referee_that_reboots_during_a_cut_stops_a_group_beside_a_dead_node` (19) | `false_alarms::a_reboot_of_another_machine_during_a_cut_makes_no_replica_recover`. |
| `a_release_ends_the_stop_after_a_referees_reboot` | Its wait no longer exists. `false_alarms::a_reboot_of_another_machine_during_a_cut_makes_no_replica_recover`. |
| `under_stock_servers_a_process_may_be_down_for_eight_minutes_beside_a_dead_node` | `false_alarms::a_restart_is_proved_however_long_the_process_was_down`. |
| `a_peer_that_is_borne_out_a_moment_sooner_costs_no_proof` | `false_alarms::a_restart_is_proved_although_the_sources_step_while_it_is_down`. |

### `membership/old_marks.rs`

| went | what takes its place |
|---|---|
| `a_counter_that_is_set_forward_just_after_a_start_does_not_keep_a_mark_alive` | Marks no longer expire, so no counter can keep one alive. `false_alarms::a_restart_is_proved_however_long_the_process_was_down`. |
| `a_mark_does_not_expire_once_a_process_has_heard_the_time` | `false_alarms::a_restart_is_proved_however_long_it_hears_no_master`. |
| `a_start_that_waits_for_the_time_keeps_its_proof_for_just_the_life_of_its_mark` | Marks no longer expire, so no counter can keep one alive. `false_alarms::a_restart_is_proved_however_long_it_hears_no_master`. |
| `a_counter_that_runs_fast_after_a_start_does_not_keep_a_mark_alive` | Marks no longer expire, so no counter can keep one alive. `false_alarms::a_restart_is_proved_however_long_the_process_was_down`. |
| `nor_if_the_start_has_heard_the_time_first` | Marks no longer expire, so no counter can keep one alive. `false_alarms::a_restart_is_proved_however_long_the_process_was_down`. |
| `the_machine_that_a_released_folder_has_left_loses_no_transfer` | That machine was not restored, so it gets no signal. The daemon now refuses the release: `old_hosts.rs` shows why, and `cluster/faults.rs` that it does. If the machine is restored, `recovery::a_machine_that_is_restored_after_its_folder_was_released_elsewhere_loses_no_transfer`. |
| `a_start_that_hears_no_time_rejoins_again_when_its_mark_expires` | Marks no longer expire, so no counter can keep one alive. `false_alarms::a_restart_is_proved_however_long_it_hears_no_master`. |
| `long_absences_that_are_over_do_not_stop_later_restarts_beside_a_dead_node` | `false_alarms::a_restart_is_proved_however_long_the_process_was_down`, `false_alarms::known_bug_a_peer_that_returns_during_a_restart_stops_a_group_beside_a_dead_node`. Its restarts one at a time still need no operator. Its last one, of both processes at once, now waits. |
| `known_bug_a_restart_that_hears_no_master_for_long_waits_for_a_dead_voter` (13) | `false_alarms::a_restart_is_proved_however_long_it_hears_no_master`. |
| `a_release_or_that_voter_ends_the_wait_and_a_shorter_silence_needs_neither` | Its wait no longer exists. `false_alarms::a_restart_is_proved_however_long_it_hears_no_master`. |
| `known_bug_a_restart_after_minutes_of_drift_waits_for_a_dead_voter` (14) | `false_alarms::a_restart_is_proved_however_long_the_process_was_down`. |
| `a_release_ends_that_wait_too_and_less_drift_needs_none` | Its wait no longer exists. `false_alarms::a_restart_is_proved_however_long_the_process_was_down`. |
| `known_bug_a_short_freeze_and_some_drift_wait_for_a_dead_voter` (12) | `false_alarms::a_freeze_makes_no_replica_recover`. |
| `a_release_or_that_voter_ends_the_wait_after_a_short_freeze` | Its wait no longer exists. `false_alarms::a_freeze_makes_no_replica_recover`. |
| `a_short_freeze_costs_no_proof_unless_the_rest_is_soon_made_up` | `false_alarms::a_freeze_makes_no_replica_recover`. |

### `membership/second_entries.rs`

| went | what takes its place |
|---|---|
| `the_frame_that_ends_a_stream_lets_no_second_entry_pass` | `leaders::a_follower_that_missed_the_first_entry_gets_no_second_one`. |
| `a_leader_whose_counter_was_set_forward_sends_no_entry_until_its_peers_have_answered` | `leaders::a_follower_that_missed_the_first_entry_gets_no_second_one`. |
| `known_bug_a_follower_takes_the_second_entry_of_a_restore_that_no_machine_remembers` (2) | `leaders::a_follower_that_missed_the_first_entry_gets_no_second_one`, `hidden_from_clocks::a_counter_that_is_set_forward_does_not_hide_a_restore`. |
| `a_step_back_by_as_much_lets_no_second_entry_pass` | `hidden_from_clocks::a_step_of_the_sources_does_not_hide_a_restore`. |
| `nor_if_the_follower_has_missed_the_step` | `hidden_from_clocks::a_step_of_the_sources_does_not_hide_a_restore`. |
| `nor_if_that_follower_is_unheard_too` | `hidden_from_clocks::a_step_of_the_sources_does_not_hide_a_restore`. |
| `nor_if_the_followers_servers_take_the_step_later` | `hidden_from_clocks::a_step_that_only_the_restored_machines_servers_have_taken_does_not_hide_a_restore`. |
| `nor_if_the_counter_of_that_follower_jumps_back` | `hidden_from_clocks::a_laggard_that_has_lost_its_memory_of_the_time_does_not_hide_a_restore`. |
| `nor_if_the_followers_frames_take_as_long_as_was_undone` | `hidden_from_clocks::a_laggard_whose_frames_are_slow_does_not_hide_a_restore`. |
| `nor_if_the_follower_has_rebooted_since_an_earlier_step` | `hidden_from_clocks::a_laggard_that_has_lost_its_memory_of_the_time_does_not_hide_a_restore`. |
| `nor_if_it_has_rebooted_and_then_restarted` | `hidden_from_clocks::a_laggard_that_has_lost_its_memory_of_the_time_does_not_hide_a_restore`. |
| `nor_if_very_little_was_undone` | `hidden_from_clocks::a_step_of_the_sources_does_not_hide_a_restore`. |
| `a_restored_leader_must_compare_its_tail` | `leaders::a_restored_leader_whose_peers_all_reboot_gets_the_first_entries_back`. The safeguard `own-tail`, which it also switched off, is gone. |
| `a_restored_leader_drops_a_tail_that_its_peers_can_no_longer_compare` | `leaders::a_restored_leader_whose_peers_all_reboot_gets_the_first_entries_back`. |
| `a_former_leader_keeps_its_tail_while_only_one_peer_has_it` | The same name, in `membership/former_leaders.rs`. |
| `so_it_does_when_an_operator_releases_it` | `former_leaders::a_former_leader_that_is_released_keeps_its_last_entries`. |
| `a_leader_that_keeps_its_tail_says_whom_it_waits_for` | The same name, in `membership/former_leaders.rs`. |
| `a_restored_leader_is_not_released_while_its_masters_remember_more_than_its_disk` | `recovery::a_restored_machine_is_not_released_before_it_has_caught_up`. |
| `known_bug_a_release_of_a_restored_leader_that_no_master_remembers_keeps_its_second_entry` (8) | `recovery::a_restored_machine_is_not_released_before_it_has_caught_up`. |
| `a_disk_from_a_backup_is_not_released_and_a_write_off_ends_its_wait` | The same name, in `membership/former_leaders.rs`. |
| `under_stock_servers_slow_links_still_carry_transfers` | `false_alarms::a_step_beside_a_dead_node_stops_no_group_on_slow_links`. |
| `a_restored_leader_waits_to_compare_its_tail_with_a_learner` | `learners::a_restored_leader_logs_no_second_entry_where_only_a_learner_has_the_first`. |
| `a_former_leader_keeps_its_tail_until_the_others_have_saved_it` | The same name, in `membership/former_leaders.rs`. |
| `a_restored_leader_drops_a_tail_that_a_peer_has_left_far_behind` | `leaders::a_restored_leader_catches_up_with_peers_that_it_meets_one_at_a_time`. |
| `a_restored_leader_keeps_no_second_entry_at_a_write_off` | `leaders::a_write_off_of_the_peer_that_lacked_the_first_entries_keeps_them`. |
| `a_tail_in_a_checkpoint_needs_no_operator_after_a_power_cut` | The same name, in `membership/former_leaders.rs`. |
| `a_tail_in_a_checkpoint_serves_again_when_that_peer_is_emptied` | `a_tail_in_a_checkpoint_serves_again_when_the_only_peer_with_it_is_emptied`, in `membership/former_leaders.rs`. |
| `of_five_a_former_leader_keeps_its_tail_while_two_peers_lack_it` | The same name, in `membership/former_leaders.rs`. |
| `so_it_does_when_one_of_five_is_written_off` | `former_leaders::of_five_a_former_leader_keeps_its_tail_when_a_peer_is_written_off`. |
| `and_when_that_one_is_emptied_after_it_has_reported` | `former_leaders::of_five_a_former_leader_keeps_its_tail_when_a_peer_is_emptied_after_its_report`. |
| `two_former_leaders_do_not_leave_a_write_off_to_each_other` | The same name, in `membership/former_leaders.rs`. |
| `a_write_off_compares_the_tail_again` | `leaders::a_write_off_of_the_peer_that_had_the_first_entries_finds_them_on_the_other`. |
| `of_five_a_peer_that_has_caught_up_compares_the_tail_again` | `leaders::a_restored_leader_of_five_learns_of_a_first_entry_that_was_committed_without_it`. |
| `a_tail_outlasts_two_write_offs` | The same name, in `membership/former_leaders.rs`. |
| `so_it_does_with_a_restart_between_them` | `former_leaders::a_tail_outlasts_two_write_offs_with_a_reboot_between_them`. |
| `a_restored_leader_does_not_keep_a_tail_that_a_stand_in_has_not_compared` | `leaders::a_first_entry_that_only_a_learner_has_meets_no_second_one`. |
| `a_restored_leader_compares_its_tail_with_a_checkpoint_from_within_it` | `leaders::a_restored_leader_whose_peers_all_reboot_gets_the_first_entries_back`. |
| `a_write_off_brings_back_a_tail_that_was_set_aside` | `former_leaders::a_former_leader_has_the_last_copy_of_what_its_peers_had_only_in_checkpoints`. It now asserts that the entries are kept, where it asserted that they were dropped. |
| `a_restored_leader_commits_nothing_below_a_read_of_the_undone_time` | The same name, in `restores/leaders.rs`. |
| `a_restored_leader_that_reboots_with_a_peer_commits_nothing_below_a_read` | `leaders::a_restored_leader_commits_nothing_below_a_read_of_the_undone_time`. |
| `known_bug_a_restored_leader_that_no_master_remembers_commits_below_a_read` (9) | `leaders::a_restored_leader_commits_nothing_below_a_read_of_the_undone_time`. |
| `a_restored_leader_that_reboots_with_all_its_peers_commits_nothing_below_a_read` | `leaders::a_restored_leader_commits_nothing_below_a_read_of_the_undone_time`. |
| `a_first_entry_that_is_only_in_a_backup_meets_no_second_one` | The same name, in `restores/leaders.rs`. |
| `a_restored_leader_that_reboots_with_a_peer_does_not_differ_from_a_backup` | `leaders::a_first_entry_that_is_only_in_a_backup_meets_no_second_one`. |
| `known_bug_a_restored_leader_that_no_master_remembers_differs_from_a_backup` (10) | `leaders::a_first_entry_that_is_only_in_a_backup_meets_no_second_one`. |
| `a_former_leader_keeps_a_tail_that_only_a_recovering_peer_can_have_had` | The same name, in `membership/former_leaders.rs`. |
| `a_former_leader_keeps_a_confirmed_tail_however_a_minority_comes_back` | The same name, in `membership/former_leaders.rs`. |
| `a_former_leader_drops_nothing_on_the_word_of_a_restored_process` | `leaders::a_former_leader_keeps_a_transfer_that_a_restored_follower_has_forgotten`. |
| `a_write_off_of_the_peer_lets_a_leader_from_a_backup_keep_its_tail` | Its wait no longer exists. `former_leaders::a_leader_from_a_backup_that_has_the_only_copy_needs_no_operator`. |
| `so_does_a_write_off_of_the_old_disks_when_all_have_rebooted` | Its wait no longer exists. `former_leaders::a_leader_from_a_backup_that_has_the_only_copy_needs_no_operator`, `reboots::a_transfer_that_only_one_of_three_backups_has_is_kept`. |
| `a_leader_that_loses_power_with_a_peer_goes_on_with_what_only_it_has` | The same name, in `membership/former_leaders.rs`. |
| `so_it_does_when_all_lose_power` | `former_leaders::a_leader_goes_on_with_what_only_it_has_when_all_lose_power`. |
| `so_it_does_beside_a_peer_on_an_old_disk_if_nobody_writes_it_off` | `former_leaders::a_leader_goes_on_with_what_only_it_has_beside_a_peer_on_an_old_disk`. It now asserts that the leader goes on, where it asserted a wait. |
| `so_it_does_once_its_silent_masters_are_back` | `former_leaders::a_leader_goes_on_with_what_only_it_has_once_its_silent_masters_are_back`. |
| `a_write_off_brings_back_entries_that_nobody_had_counted` | `former_leaders::a_frozen_leader_has_the_last_copy_of_an_entry_that_its_peers_committed_without_it`. It now asserts that the entries are kept, where it asserted that they were dropped. |
| `known_bug_a_restored_leader_and_its_rebooted_peers_wait_for_each_other` (21) | `leaders::a_restored_leader_of_five_and_its_rebooted_peers_need_no_operator`. |
| `of_five_a_release_of_two_rebooted_peers_ends_the_wait_of_a_restored_leader` | Its wait no longer exists. `leaders::a_restored_leader_of_five_and_its_rebooted_peers_need_no_operator`. |
| `beside_three_it_takes_a_write_off_of_that_leader` | Its wait no longer exists. `leaders::a_restored_leader_of_five_and_its_rebooted_peers_need_no_operator`. |
| `a_release_ends_the_wait_of_a_restored_leader_during_a_move` | Its wait no longer exists. `leaders::a_restored_leader_needs_no_operator_during_a_move`. |
| `or_else_a_write_off_does_once_that_leader_is_replaced` | Its wait no longer exists. `leaders::a_restored_leader_needs_no_operator_during_a_move`. |
| `a_write_off_of_the_peer_and_of_a_dead_node_ends_the_wait_of_a_restored_leader` | `former_leaders::a_write_off_of_a_dead_node_keeps_what_only_the_leaders_backup_has`. |
| `beside_a_dead_voter_a_good_peer_is_written_off_and_not_the_restored_leader` | `former_leaders::a_write_off_of_a_voter_that_dies_on_an_old_disk_keeps_what_only_the_leaders_backup_has`. |
| `a_retired_leader_from_a_backup_writes_off_its_peers_once_they_are_replaced` | Its wait no longer exists: `former_leaders::a_leader_from_a_backup_that_has_the_only_copy_needs_no_operator`. For its write-off, `reboots::a_retired_survivor_takes_over_only_once_the_lost_are_replaced`. |
| `of_five_a_write_off_of_two_old_peers_and_a_dead_node_ends_the_wait` | `former_leaders::a_write_off_of_a_dead_node_keeps_what_only_the_leaders_backup_has`. |

### `membership/second_futures.rs`

| went | what takes its place |
|---|---|
| `a_restored_leader_that_has_displaced_a_transfer_in_its_own_log_never_applies_its_own_entry` | `leaders::a_restored_leader_that_was_deposed_meanwhile_applies_only_the_first_entries`. |
| `a_restored_leader_does_not_call_an_attempt_aborted_that_it_has_forgotten` | The same name, in `restores/late_answers.rs`. |
| `a_restored_node_is_heard_again_however_much_it_had_sent` | `recovery::a_restored_machine_rejoins_however_much_it_had_sent`. |
| `a_restored_node_is_heard_again_although_it_had_skipped_far_ahead` | `recovery::a_restored_machine_rejoins_however_much_it_had_sent`. |
| `no_follower_takes_a_restored_leaders_second_entry` | `leaders::a_follower_that_missed_the_first_entry_gets_no_second_one`. |
| `a_restored_leader_drops_its_second_entry_before_it_is_elected_again` | `leaders::a_restored_leader_whose_peers_all_reboot_gets_the_first_entries_back`. |
| `a_restored_machines_vote_does_not_count_although_frames_and_masters_are_both_late` | `hidden_from_clocks::a_laggard_whose_frames_are_slow_does_not_hide_a_restore`. |
| `a_machine_that_had_never_told_the_time_does_not_miss_its_restore` | `hidden_from_clocks::a_snapshot_from_before_the_machine_could_tell_the_time_does_not_hide_a_restore`. |
| `a_leader_that_is_vouched_for_may_install_a_copy_from_within_its_tail` | `reboots::a_former_leader_that_is_vouched_for_catches_up_from_a_checkpoint_within_its_log`. |

### `membership/snapshots.rs`

| went | what takes its place |
|---|---|
| `a_node_that_finds_that_it_has_lost_time_recovers_and_voids_its_mark` | `hidden_from_clocks::a_restored_machine_waits_for_the_replica_that_has_the_transfer`, `hidden_from_clocks::a_restart_of_the_process_does_not_hide_a_restore`. |
| `it_gives_no_vote_before_its_masters_have_told_it` | `hidden_from_clocks::masters_that_are_silent_or_have_forgotten_do_not_hide_a_restore`. |
| `nor_to_a_peer_that_can_only_reckon_the_time` | `hidden_from_clocks::a_machine_that_has_long_had_no_time_does_not_hide_a_restore`. |
| `a_step_back_of_the_sources_does_not_hide_a_restore` | `hidden_from_clocks::a_step_of_the_sources_does_not_hide_a_restore`. |
| `a_frozen_machine_waits_for_an_absent_voter_or_for_a_release` | Its wait no longer exists. `false_alarms::a_freeze_makes_no_replica_recover`. |
| `a_proof_is_kept_until_the_node_can_tell_the_time` | `false_alarms::a_restart_is_proved_however_long_it_hears_no_master`. |
| `a_node_that_cannot_judge_its_mark_still_rejoins_a_whole_group` | `false_alarms::a_node_rejoins_a_whole_group_while_its_masters_are_silent`. |
| `a_freeze_of_its_peer_for_as_long_does_not_pass_a_restore_off_as_a_step` | `hidden_from_clocks::a_laggard_that_is_frozen_for_the_undone_time_does_not_hide_a_restore`. |

### `membership/steps_or_restores.rs`

| went | what takes its place |
|---|---|
| `a_step_of_the_sources_does_not_stop_a_group_that_has_a_voter_down` | `false_alarms::a_step_of_the_sources_makes_no_replica_recover`. |
| `nor_one_that_has_lost_a_region` | `false_alarms::a_step_stops_no_group_that_has_lost_a_region`. |
| `a_proof_outlasts_a_step_of_the_sources` | `false_alarms::a_freeze_or_a_restart_beside_a_lost_disk_stops_no_group`. |
| `masters_may_step_in_turn_and_twice_and_die_while_a_process_restarts` | `false_alarms::a_restart_is_proved_although_the_masters_step_in_turn_and_die`. |
| `a_doubt_that_no_referee_can_settle_does_not_spoil_the_next_step` | `false_alarms::a_restart_is_proved_although_the_sources_step_while_it_is_down`, `false_alarms::a_jump_of_a_counter_makes_no_replica_recover`. |
| `two_machines_under_stock_servers_wait_after_a_step_for_the_third_or_a_release` | Its wait no longer exists. `false_alarms::a_step_of_the_sources_makes_no_replica_recover`. |
| `no_step_hides_a_restore` | `hidden_from_clocks::a_step_of_the_sources_does_not_hide_a_restore`. |
| `a_host_that_sets_the_counter_forward_does_not_hide_a_restore` | `hidden_from_clocks::a_counter_that_is_set_forward_does_not_hide_a_restore`, `hidden_from_clocks::a_restart_of_the_process_does_not_hide_a_restore`, `hidden_from_clocks::masters_that_are_silent_or_have_forgotten_do_not_hide_a_restore`. |
| `nor_under_stock_servers` | `hidden_from_clocks::a_counter_that_is_set_forward_does_not_hide_a_restore`, `hidden_from_clocks::a_restart_of_the_process_does_not_hide_a_restore`. |
| `under_stock_servers_a_pause_or_a_restart_beside_a_dead_node_is_brief` | `false_alarms::a_pause_or_a_restart_beside_a_dead_node_costs_two_seconds`. |
| `one_master_that_remembers_nothing_does_not_hide_a_restore` | `hidden_from_clocks::masters_that_are_silent_or_have_forgotten_do_not_hide_a_restore`. |
| `a_pause_beside_a_dead_node_ends_unaided_once_most_masters_answer` | `false_alarms::a_pause_makes_no_replica_recover_whatever_the_masters_do`. |
| `known_bug_a_restore_that_no_machine_remembers_is_hidden_by_a_counter_set_forward` (1) | `hidden_from_clocks::a_counter_that_is_set_forward_does_not_hide_a_restore`. |
| `a_reboot_in_the_undone_time_does_not_hide_a_restore` | The same name, in `restores/hidden_from_clocks.rs`. |
| `masters_that_have_rebooted_do_not_hide_a_counter_set_forward` | `hidden_from_clocks::masters_that_are_silent_or_have_forgotten_do_not_hide_a_restore`. |
| `a_pause_beside_a_dead_node_ends_unaided_although_masters_have_rebooted` | `false_alarms::a_pause_makes_no_replica_recover_whatever_the_masters_do`. |
| `masters_whose_processes_have_restarted_do_not_outvote_those_that_remember` | `hidden_from_clocks::masters_that_are_silent_or_have_forgotten_do_not_hide_a_restore`. |
| `a_restart_of_every_master_does_not_hide_a_counter_set_forward` | `hidden_from_clocks::masters_that_are_silent_or_have_forgotten_do_not_hide_a_restore`. |
| `nor_does_the_word_of_one_that_missed_the_undone_time` | `hidden_from_clocks::masters_that_are_silent_or_have_forgotten_do_not_hide_a_restore`. |
| `a_pause_in_which_most_masters_forget_waits_for_an_absent_voter_or_for_a_release` | Its wait no longer exists. `false_alarms::a_pause_makes_no_replica_recover_whatever_the_masters_do`. |
| `a_restart_of_every_peer_does_not_hide_a_counter_set_forward` | `hidden_from_clocks::a_laggard_that_has_lost_its_memory_of_the_time_does_not_hide_a_restore`. |
| `a_peer_that_has_forgotten_is_not_outvoted_by_one_that_missed_the_undone_time` | `leaders::a_former_leader_keeps_a_transfer_that_a_restored_follower_has_forgotten`. |
| `nor_does_a_reboot_of_the_peer_that_remembered` | `hidden_from_clocks::a_laggard_that_has_lost_its_memory_of_the_time_does_not_hide_a_restore`. |
| `nor_does_a_peer_that_has_long_been_out_of_touch` | `hidden_from_clocks::a_counter_that_is_set_forward_does_not_hide_a_restore`. |
| `under_stock_servers_two_nodes_may_restart_together_beside_a_dead_one` | `false_alarms::known_bug_a_peer_that_returns_during_a_restart_stops_a_group_beside_a_dead_node`, `false_alarms::the_dead_voter_or_its_write_off_ends_the_wait_of_two_restarts_that_overlap`. **This got worse:** the two now wait. |
| `known_bug_a_peer_that_returns_during_a_restart_stops_a_group_beside_a_dead_node` | The same name, in `restores/false_alarms.rs`. |
| `a_release_ends_that_stop_unless_the_two_were_long_down_together` | `false_alarms::the_dead_voter_or_its_write_off_ends_the_wait_of_two_restarts_that_overlap`. **This got worse:** it takes a write-off, where a release did after under 5 s. |
| `known_bug_masters_that_return_during_a_pause_stop_a_group_beside_a_dead_node` (17) | `false_alarms::a_pause_makes_no_replica_recover_whatever_the_masters_do`. |
| `a_release_ends_that_stop_too` | Its wait no longer exists. `false_alarms::a_pause_makes_no_replica_recover_whatever_the_masters_do`. |
| `stale_files_of_the_masters_do_not_hide_a_counter_set_forward` | `hidden_from_clocks::masters_that_are_silent_or_have_forgotten_do_not_hide_a_restore`. Masters keep no tallies, so none can be stale. |
| `a_node_may_restart_with_all_its_masters_beside_a_dead_node` | `false_alarms::a_restart_is_proved_although_all_masters_reboot_with_it`. |
| `a_step_back_that_its_peer_has_missed_hides_no_restore_from_a_deaf_machine` | `hidden_from_clocks::steps_that_the_laggard_has_missed_do_not_hide_a_restore`. |
| `nor_long_after_the_step_forward` | `hidden_from_clocks::steps_that_the_laggard_has_missed_do_not_hide_a_restore`. |
| `nor_if_its_process_has_restarted_since_the_step_forward` | `hidden_from_clocks::steps_that_the_laggard_has_missed_do_not_hide_a_restore`, `hidden_from_clocks::a_restart_of_the_process_does_not_hide_a_restore`. |
| `nor_if_the_servers_are_stock_ones` | `hidden_from_clocks::steps_that_the_laggard_has_missed_do_not_hide_a_restore`. |
| `nor_if_the_peer_is_behind_a_slow_link` | `hidden_from_clocks::steps_that_the_laggard_has_missed_do_not_hide_a_restore`. |
| `nor_if_the_lead_on_that_peer_has_expired` | `hidden_from_clocks::steps_that_the_laggard_has_missed_do_not_hide_a_restore`. |
| `nor_if_the_peer_has_rebooted_since_the_step_back` | `hidden_from_clocks::a_laggard_that_has_lost_its_memory_of_the_time_does_not_hide_a_restore`. |
| `masters_that_fall_silent_just_after_a_step_forward_stop_no_group` | `false_alarms::a_step_after_which_the_masters_fall_silent_makes_no_replica_recover`. |
| `nor_if_an_emptied_node_returns_while_they_are_silent` | `false_alarms::a_node_rejoins_a_whole_group_while_its_masters_are_silent`. |
| `a_rebooted_node_is_met_although_masters_are_dead_or_slow` | `reboots::a_rebooted_node_rejoins_in_two_seconds_although_masters_are_dead_or_slow`. |
| `under_stock_servers_a_peer_whose_counter_has_jumped_is_met_beside_a_dead_node` | `false_alarms::a_jump_of_a_counter_makes_no_replica_recover`, `false_alarms::a_restart_is_proved_however_long_the_process_was_down`. |
| `under_stock_servers_a_restart_beside_a_dead_node_costs_two_seconds_across_regions` | `false_alarms::a_pause_or_a_restart_beside_a_dead_node_costs_two_seconds`. |
| `known_bug_a_freeze_beside_a_lost_disk_stops_the_group` (11) | `false_alarms::a_freeze_or_a_restart_beside_a_lost_disk_stops_no_group`. |
| `a_node_that_was_borne_out_against_an_old_line_stays_so_after_a_pause` | `false_alarms::a_pause_makes_no_replica_recover_whatever_the_masters_do`, `false_alarms::a_step_of_the_sources_makes_no_replica_recover`. |
| `known_bug_a_step_beside_a_dead_node_on_slow_links_holds_its_groups` (15) | `false_alarms::a_step_beside_a_dead_node_stops_no_group_on_slow_links`. |
| `peers_that_answer_within_a_quarter_of_a_second_bear_out_a_step` | `false_alarms::a_step_beside_a_dead_node_stops_no_group_on_slow_links`. |
| `known_bug_a_peer_whose_process_was_down_during_a_step_cannot_bear_it_out` (18) | `false_alarms::a_restart_is_proved_although_the_sources_step_while_it_is_down`. |
| `a_counter_that_catches_up_does_not_pass_a_restore_off_as_a_step` | `hidden_from_clocks::a_counter_that_catches_up_does_not_hide_a_restore`. |
| `known_bug_a_counter_that_catches_up_at_once_hides_a_restore` (3) | `hidden_from_clocks::a_counter_that_catches_up_does_not_hide_a_restore`. |
| `a_gain_that_passes_for_drift_does_not_pass_a_restore_off_as_a_step` | `hidden_from_clocks::a_counter_that_drifts_back_into_line_does_not_hide_a_restore`. |
| `a_release_ends_the_wait_of_the_clocks_after_a_step_beside_a_peer_that_was_down` | Its wait no longer exists. `false_alarms::a_restart_is_proved_although_the_sources_step_while_it_is_down`. |

### `membership/undone_answers.rs`

| went | what takes its place |
|---|---|
| `an_answer_to_an_undone_call_is_not_given_to_a_new_caller` | The same name, in `restores/late_answers.rs`. |
| `a_reading_from_the_undone_time_is_no_second_clock` | The same name, in `restores/late_answers.rs`. |
| `an_acknowledgement_from_the_undone_time_commits_no_second_entry` | The same name, in `restores/late_answers.rs`. |
| `an_acknowledgement_from_the_undone_time_confirms_no_read` | The same name, in `restores/late_answers.rs`. |
| `known_bug_a_follower_that_was_frozen_for_the_undone_time_takes_a_second_entry` (4) | `late_answers::a_follower_that_was_frozen_for_the_undone_time_takes_no_second_entry`, `hidden_from_clocks::a_laggard_that_is_frozen_for_the_undone_time_does_not_hide_a_restore`. |
| `a_restored_leader_drops_entries_that_nobody_can_have_counted` | `late_answers::a_prepare_from_the_undone_time_is_no_vote_for_another_transfer`. |
| `a_prepare_from_the_undone_time_is_no_vote_for_another_transfer` | The same name, in `restores/late_answers.rs`. |
| `nor_is_it_when_the_masters_have_forgotten_that_time` | `late_answers::a_prepare_from_the_undone_time_is_no_vote_for_another_transfer`. |
| `a_group_commits_through_links_that_stay_slow` | `reboots::a_leader_commits_through_a_link_that_is_still_slow_beside_a_dead_voter`. |

### `membership/ghosts.rs`

| went | what takes its place |
|---|---|
| `known_bug_restored_hosts_that_no_machine_remembers_serve_an_old_ledger` | `replaced_replicas::limit_a_former_cluster_restored_with_its_old_file_serves_an_old_ledger`. |

### `seeds.rs`

| went | what takes its place |
|---|---|
| `a_write_off_ends_the_waits_of_restored_leaders` | Its wait no longer exists. `former_leaders::a_leader_from_a_backup_that_has_the_only_copy_needs_no_operator`, `leaders::a_restored_leader_of_five_and_its_rebooted_peers_need_no_operator`. It was six seed numbers. |
| `known_bug_a_starved_leader_whose_word_is_over_20_s_late_keeps_its_group` | `low_bandwidth::a_starved_leader_that_has_just_been_paused_loses_its_group`. Since mended. |
| `known_bug_a_retired_node_tells_the_time_late_after_a_step` | `step_downtime::a_retired_node_tells_the_time_soon_after_a_step`. Mended by the deletion. |
| `known_bug_a_seeds_client_that_keeps_asking_a_starved_node_runs_out_of_time` | `clients::a_client_that_reads_pages_stays_away_from_a_starved_node`. Mended. |
| `known_bug_a_survivor_ignores_a_leader_that_it_had_yet_to_remove` | The same name, in `membership/written_off.rs`. |
| `known_bug_slow_disks_across_regions_keep_a_rejection_from_its_caller` | The same name, in `slow_disks.rs`. |
| `known_bug_the_check_of_write_offs_objects_to_a_deposed_leader` | `written_off::the_check_of_write_offs_does_not_object_to_a_deposed_leader`. Mended. |

## In files that stayed

| went | what takes its place |
|---|---|
| `written_off::brief_restarts_do_not_add_up_to_an_absence…`, `but_those_of_nodes_that_keep_failing_to_start_do` | Absences are no longer timed. Any two that restart together wait: `two_voters_that_were_down_together_wait_for_the_third_or_for_its_write_off`, which now also checks a brief restart. **The first promised more than holds now.** |
| `written_off::two_voters_that_were_down_in_turn_go_on_without_the_third` (changed) | The two no longer overlap at all. One is down for 600 s. |
| In `written_off`: `a_counter_that_is_set_forward_just_after_a_start_does_not_hide_an_absence`, `nor_does_one_that_runs_fast_until_it_has_caught_up`, `nor_does_one_that_jumped_just_before_the_process_ended`, `nor_if_the_masters_have_answered_after_that_jump`, `a_counter_that_ran_ahead_before_the_end_does_not_hide_an_absence`, `nor_do_other_slips_of_one_counter_in_any_cluster`, `nor_does_a_counter_that_hides_a_step_back`, `nor_if_the_other_node_has_missed_that_step` | Each bent a counter to shorten a timed absence. No counter is asked now: `written_off_nodes_do_not_back_each_other_whatever_their_counters_say`. All eight still passed when they were removed. |
| `written_off::a_learners_takeover_ends_when_the_voter_beside_it_restarts` (changed) | The restarted voter no longer backs the lost. So it asserts that the learner is not elected, and then that the money is paid once. |
| `recovering_voters::that_takes_no_operator_if_the_masters_have_forgotten_the_later_disk` | `one_old_disk_loses_nothing_after_both_followers_were_recovering` now needs no operator in any case. |
| `old_disks::nodes_that_are_all_doubted_tell_the_time_if_none_was_ever_retired`, `known_bug_a_step_beside_a_lost_disk_stops_the_clocks…` | `a_step_beside_a_lost_disk_stops_neither_the_clocks_nor_the_groups`. A step doubts no disk. |
| `step_downtime::a_step_that_all_missed_does_not_lengthen_the_next_pause_if…`, `known_bug_a_step_beside_a_lost_disk_and_a_pause…` | `a_step_that_all_missed_does_not_lengthen_the_next_pause`, with and without a retired node. |
| `known_bug_a_step_under_stock_servers_holds_payments_for_over_a_second` | `step_downtime::a_step_under_stock_servers_holds_payments_for_at_most_a_second`. |
| `old_disks::restarts_around_the_replacement_of_the_dead_need_no_operator` | `the_clocks_need_no_operator_after_restarts_around_the_replacement_of_the_dead`. **Weaker:** the groups now take a write-off. |
| `old_disks::a_group_that_has_stopped_does_not_stop_the_others…`, `a_release_lets_a_node_without_replicas_count…`, and `cluster/write_off.rs: a_release_ends_the_wait_of_the_clocks…` (changed) | They restarted most voters at once beside a dead node. The first and the third now restart them in turn, and the second writes the dead node off. |
| `old_disks::a_retired_founder_on_an_old_or_empty_disk…`, `a_power_cut_during_a_drain_stops_only…` (changed) | Their scenes hung on the seed. The first now lets frames in flight arrive before the start. The second waits 6 s for the cluster file to spread, where 1 s failed in 3 of 12 seeds of the old code too. |
| `cluster/marks.rs: a_node_whose_counter_loses_time_recovers…` | The opposite now holds: `no_freeze_or_jump_of_a_counter_makes_a_replica_recover_or_spoils_its_proof`. For a restore, `a_recorded_restore_overrides_the_mark_and_a_release…`. |
| `cluster/marks.rs: a_proof_outlasts_masters_that_are_silent_at_the_start` | `a_proved_start_rejoins_beside_a_dead_node_while_its_masters_are_silent`. |
| `cluster/sources.rs: a_move_to_real_servers_beside_a_dead_node_waits…` | `a_move_to_real_servers_beside_a_dead_node_stops_no_group`. |
| `cluster/faults.rs: a_folder_that_has_moved_is_not_released_while_its_old_mark_lasts`, and the two unit tests of `node/src/moved.rs` | There is no countdown. `…until_its_old_machine_is_ruled_out`, and `a_folder_that_has_been_on_two_machines_stays_moved_wherever_it_starts`. |
| `cluster/write_off.rs: a_write_off_through_the_api_gives_notice…` | `nodes_that_restart_at_once_after_a_write_off_through_the_api_do_not_back_each_other`, with no notice. |
| The six of `engine/src/replica/tests/tail.rs`; three on referees and meetings in `starts.rs`; `late_frames_from_many_peers_share_one_limit`; the two of `store/src/referees.rs`; `a_jump_does_not_delay_the_news_of_a_step_back`; `the_peers_tallies_are_kept_for_the_next_process` | Unit tests of the deleted code. |
| `a_mark_expires_although_the_counter_is_perfect`, `the_largest_mark_fits_its_record` | Marks do not expire: `a_mark_proves_only_a_log_that_reaches_it_on_a_machine_that_was_not_restored`. The largest mark is in `a_mark_is_not_believed_if…`. |
| The three on tallies in `clock`, `time` and `store/src/remembered.rs` | The same, for counts, in `clock/src/reminders.rs` and `remembered.rs`. |
| `slow_links::starved_nodes_far_apart_join_after_a_restart_of_all` (changed) | **Looser.** The clocks join 3 s before its limit, and it wanted every lead at home by then. That needed the first in line to win all six elections, which the slowness of held frames had favoured (10 of 12 seeds, now none). It wants the time and a leader for each group at the same limit, and the leads at home 10 s later. |
| `terms::a_replica_that_has_applied_what_was_given_up_is_refilled` (changed) | It needs no wrong clock to get a late frame taken. Its scene gives a transfer 290 ms where it gave 250, since the third clock made that take just over 250. |
| `frozen::a_frozen_machine_and_one_that_missed_a_step…` (changed) | It is told without an operator, since a step makes no replica recover. |
| `known_bug_a_clone_of_a_running_reference_behind_a_partition_makes_a_second_line` | `a_clone_of_a_running_reference_behind_a_partition_makes_no_second_line`, in `sim/src/timekeeping/stories.rs`. |
| `a_master_takes_the_tallies_over_from_its_last_process` | `a_master_takes_the_counts_over_from_its_last_process`. |
| `replaced_replicas::machines_whose_restore_a_step_has_hidden…`, `process_restarts::a_restored_machine_is_not_proved_by_its_old_mark` (changed) | Both now have the signal. The second still fails without it. |
| `cluster/healing.rs: a_write_off_does_not_pass_over_a_stand_in_that_a_parted_file_chose` (changed) | Its scene restarts the nodes in turn, since one is dead. |

Four tests of `fleet/tests/survey.rs` went too: `the_way_out_is_named_when_an_old_leader_and_its_peers_wait_for_each_other`, `no_write_off_is_advised_of_a_leader_whose_masters_are_silent`,
`nor_beside_a_peer_that_has_lost_its_copy` and `nor_of_two_leaders`. They checked the advice for the wait of tails. That wait and its advice no longer exist.

## What a second reader found

**The list.** The names of the Rust tests at b8292828 were compared with those after the deletion. Every test that went with it is listed, two of them only since this check, and every replacement in the eight removed files' tables exists.
Other work had meanwhile renamed or mended some known bugs, which do not belong here. Each old story that put back no memory was then read beside its replacement.

| what was wrong | now |
|---|---|
| A reboot of a former leader was dropped as a matter of tails, though it had no restore in it. | `restores/reboots.rs` |
| Four replacements asked less: a reboot beside slow masters, a commit while a link is still slow, three old disks at once, and the write-off by a retired survivor. | the same |
| The old host of a moved folder was given a signal that it would never get. **That hid a loss:** see [the attack](host-signal.md#what-an-attack-found). | `restores/old_hosts.rs` |
| The story of the learner no longer put a second entry at stake. | `restores/learners.rs`, with a control |

The lost stories all passed when they were told again, but for the moved folder.

**Do the replacements assert anything?** The 45 stories that put memory back were run with the signal off, and with a plain restart where they wait for the exit. 34 failed, and 2 are controls that expect to.
Three are about progress, and one was the learner's. The other five pass either way, so they show nothing about the signal:
`a_former_leader_keeps_a_transfer_that_a_restored_follower_has_forgotten`, and in `late_answers.rs` the undone call, the undone reading, the acknowledgement of a second entry and the undone prepare.

**The six former seeds.** The tests of the two faults of the simulator fail when their mends are taken out. The retired node's story was a known bug before the deletion, and passes unchanged after it. The other three still show their bugs.
Whether each script has the same cause as its seed was not checked.

### Tests that stayed and were changed

A second reader then went through the changes since b8292828 to tests, oracles and checkers in files that stayed. These verdicts replace the rows above where they differ.

| what changed | verdict |
|---|---|
| `low_bandwidth::a_lagging_node_is_not_handed_its_group_back`, from 3 s to 5 s | Looser. [The system is mended](bugs/ever-later-leader.md#the-word-that-waited-in-the-queue), and the limit is 3 s again, over the four old seeds and twelve more. |
| `slow_links::starved_nodes_far_apart…`, 10 s more for the leads | Looser. The old test is back and passes, since frames became shorter or its seed was retold. Other seeds were not tried. |
| `old_disks::a_power_cut_during_a_drain…`, from 1 s to 6 s | The old test was wrong: the simulator takes up to 4 s to deliver a file, so the drain had not always begun. It has its 1 s again, and the nodes get the file at once. As it first was, with the file left to chance, the clocks still stop beside the dead node. |
| Four stories of `frozen.rs` | The assertions that went switched the third clock off to test the holding of late frames, which is deleted. All that was asserted with every safeguard on is kept. Two had also lost their controls, which are back. |
| The oracle let a forked node forget any commit | Looser. Only its own copy is excused again: the rest of a majority must have had the entry. |
| `cluster/tests/file.rs` no longer tried a cut or an empty token | Looser. `node/src/service/access.rs` now does. |
| `terms::a_replica_that_has_applied…`, from 250 to 290 ms | **Not restored.** It fails at 250 ms. That wait only sets the scene, and what the test checks is unchanged. But such a transfer has become slower. |
| Stories that restarted most voters at once beside a dead node, in `old_disks`, `written_off`, `healing.rs` and `write_off.rs` | **Weaker, and not restored.** The product now waits there by design, as "What got worse" says. |
| The seeds' client avoids the node that served its last page, and `has_just_passed` in the oracle | Each mends a fault of the simulator, and has a test. The second sends a deposed leader to the ordinary check of elections. |
| `has_rewound_majority` switches the oracle of logs off | Only the new `commit/disagreements.rs` sets it. |
| The oracles of declines and stale reads, the seeds' rest and steps, and both operators | Stricter. |
| The conformance test that kills all nodes plays up to five rounds | As strict. A wrong answer in any round fails it, and it passes only after a round that met a transfer under way. |
| The new scene of `old_disks::a_power_cut_during_a_drain…`, by a third reader | Its assertions and limits are those of b8292828, but its scene is narrower. The old scene passed there, fails now, and is a real stop. It is kept as `known_bug_a_power_cut_before_all_have_heard…`. |
| Four tests of `fleet/tests/survey.rs` were removed | As strict. The advice that they checked is gone from the source, and the fifth test is unchanged. |
| A group that has yet to compare counts as whole while another has no leader | As strict, by reading. `--wait whole` needs every group in the same survey, and the one with no leader fails it. Only the count of groups that fall short changes, and with it the progress that a resize shows. |
| The other tests of the command line, the clients and the API | As strict: they follow new names and fields. |

`models/check` and `.ci/run` were not read.
