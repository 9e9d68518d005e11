# Referees with nothing to compare let a restore pass for a step

A machine is put back to a snapshot, and the sources step back by as much. Before it hears a peer it must [meet that peer](peer-with-no-old-line.md), by asking its referees.

**How it showed.** The referees raised no objection, the machine gave its vote, and a confirmed transfer was lost. So it was in the simulator:
- if most of its masters had rebooted in the undone time;
- under stock servers, if the one peer in reach had rebooted;
- or if that peer had missed the step and an earlier one forward, and had for 500 s been cut off or on another line, so that the lead on it had expired.

**The cause.** Any answer that did not show lost time counted. A counter that has begun anew, or on which there is no lead, shows nothing. Its second answer then agreed with its first.

**The fix.** The mark notes since when it can trace each referee's counter, from answer to answer. A move of over 100 ms breaks the trace, and for a peer so does a silence of 500 s.
Referees can end a meeting only if, since their traces began, a lane has heard a peer that it had already met. After a restore that peer's frames would be from the future, or would tell of a step.
The mark keeps that, so a restart changes nothing. A meeting that has waited for it for a second ends the era. So does a doubt that only such referees would lift, since a lane in doubt meets its peers at once.

We first meant to end the era whenever no referee could be traced. That would stop a group beside a dead voter at each reboot of all masters, and after each long cut, although nobody has to be met then.

**What it costs.** Under stock servers with three machines, one is dead. If the second reboots, the third now recovers too, and needs a release as well.
So it does if the second returns from a cut of 500 s, in which the third has restarted or stepped forward. `status` names the dead voter. If two of the three reboot, the third recovers with them, a second later.
The mark's record has grown to 1,792 bytes.

## What is left
By argument, with no test. Each needs a step back by just the undone time.
- Counters that are not compared may drift apart. A peer's can so hide about 300 ms more, and a master's a thousandth of its silence.
- An answer that takes as long as was undone fits the old trace.

**The tests** are `nor_if_the_lead_on_that_peer_has_expired` in `sim/tests/membership/steps_or_restores.rs`, and in `meetings.rs` `masters_that_have_rebooted_do_not_pass_a_restore_off_as_a_step`, `nor_under_stock_servers_does_a_peer_that_has_rebooted` and `nor_does_a_peer_that_has_long_been_on_another_line`.
The last two there play the safe runs. `models/era.pml` finds the loss with `NEW_REFEREES_COUNT`.
