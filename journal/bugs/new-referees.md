# Referees with nothing to compare let a restore pass for a step

A machine is put back to a snapshot, and the sources step back by as much. Before it hears a peer it must [meet that peer](peer-with-no-old-line.md), by asking its referees.

**How it showed.** The referees raised no objection, the machine gave its vote, and a confirmed transfer was lost. So it was in the simulator:
- if most of its masters had rebooted in the undone time;
- under stock servers, if the one peer in reach had rebooted;
- or if that peer had missed the step and an earlier one forward, and had for 500 s been cut off or on another line, so that the lead on it had expired.

**The cause.** Any answer that did not show lost time counted. A counter that has begun anew, or on which there is no lead, shows nothing. Its second answer then agreed with its first.

**The fix.** The mark notes since when it can trace each referee's counter, from answer to answer. A move of over 100 ms breaks the trace, and for a peer so does a silence of some minutes.
Referees can end a meeting only if, since their traces began, a lane has heard a peer that it had already met. After a restore that peer's frames would be from the future, or would tell of a step.
The mark keeps that, so a restart changes nothing. A meeting that has waited for it for a second ends the era. So does a doubt that only such referees would lift, since a lane in doubt meets its peers at once.

We first meant to end the era whenever no referee could be traced. That would stop a group beside a dead voter at each reboot of all masters, and after each long cut, although nobody has to be met then.

**What it costs.** Under stock servers with three machines, one is dead. If the second reboots, the third now recovers too, and needs a release as well.
So it does if the second returns from such a cut, in which the third has restarted or stepped forward. `status` names the dead voter. If two of the three reboot, the third recovers with them, a second later.
The mark's record has grown to 2,048 bytes.

## Found later
- **Drift hid a restore.** A peer was cut off for 400 s, and the two counters parted by 150 ms. A restore of 200 ms then fitted the trace, and a transfer was lost.
  A peer's trace now also breaks if its move and the most that it could have drifted come to 150 ms. That takes a silence of three to six minutes. The node's own absence is not counted, since nothing was done in it that could be undone.
  The test is `a_peer_that_has_drifted_while_it_was_cut_off_hides_no_restore` in `blurred.rs`.
- **Masters that rebooted while the one peer restarted stayed new for good,** and a later restart or step stopped the group. A later boot of a peer now counts once its greeting has named the same mark: `a_peer_that_has_restarted_speaks_for_masters_that_have_rebooted`.

## What is left
- **A slow answer.** The one referee in reach has missed the step, and its frames take as long as was undone. A transfer is lost (`known_bug_a_peer_that_is_slow_by_the_undone_time_hides_a_restore_in_a_step`).
  Its answers read as they would with no restore, if the link were slow the other way. Only to refuse every answer that takes over 150 ms would help, and no two regions that are so far apart could then meet.
- **A stop.** Beside a dead voter, a node's only referees in reach reboot while it is cut off from the other voter, or restarts. It reads what it would after a hidden restore, so it recovers, and its group waits for the dead voter or for `release`
  (`known_bug_a_referee_that_reboots_during_a_cut_stops_a_group_beside_a_dead_node`). To wait for the cut to heal instead would leave it deaf to the rebooted machine for as long as a voter is dead.
- **Drift while the masters are silent.** A machine hears none for 1,000 s, and its counter gains 190 ms. It is put back by 200 ms as they return, so its clock is just right, and a transfer is lost
  (`known_bug_a_counter_that_has_gained_the_undone_time_without_masters_hides_a_restore`). If its peer was silent too, it reads what it would with a true counter and no restore.
  To recover after every silence of some minutes would stop a group beside a dead voter each time, which `masters_that_fall_silent_just_after_a_step_forward_stop_no_group` forbids.

**The tests** are `nor_if_the_lead_on_that_peer_has_expired` in `sim/tests/membership/steps_or_restores.rs`, and in `meetings.rs` `masters_that_have_rebooted_do_not_pass_a_restore_off_as_a_step`, `nor_under_stock_servers_does_a_peer_that_has_rebooted` and `nor_does_a_peer_that_has_long_been_on_another_line`.
The others there play the safe runs. `models/era.pml` finds the loss with `NEW_REFEREES_COUNT`.
