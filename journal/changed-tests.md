# The tests that changed with drops, generations and operations

A fault test that is wrong must be replaced by one as strict, and someone who did not write the change checks that. This is that check, from `a3a3bd00` to `4809c3f5`.

It was done by reading, and **nothing was run**. Each claim about what a story would now do is an argument from the code.
The changes for drops and operations were read by commit, and the rest as net diffs. Moves and renames, new test files and the history's formats were not read.
A dagger (†) marks a change that its author's entry does not list.

## Promises that have narrowed

### Written-off voters can form a second group beside a surviving voter
There are four machines under stock time servers. A, B and C vote.

1. The processes of B, C and D end. The operator writes them off, which is accepted, and A goes on.
2. The three start again with their old cluster file, out of A's reach.
3. Their census misses one machine of four, which `missed_max` allows. So `has_newest_file` holds, and `rejoin_if_backed` lets B and C rejoin with no backer.

After a reboot they wait for A instead, but `may_be_released` now accepts a plain release. Before `42396a88` they needed a backer.
Meridian's own masters prevent it only if one that those nodes ask has heard of the fence. A node asks its own region's, so regions that were lost whole have no such master.
It needs over two thirds of the machines to return, so three machines are safe, as are three equal regions of which one survives whole.

`promises.md` admits a second group only "for a copy that none of them counts as a voter", which leaves this story out. `known-issues.md` and the changelog do not have it.
No test tells it. The stories with a surviving voter have three nodes or masters that remember, and `generations.pml` with `CENSUS` assumes that a census always finds the fence.
To restore the promise, a start that has no backers must hear every voter, or a write-off must wait until a third of the machines have the fence.

### Restored cluster files
A second group used to need every machine of the old file. Half are now enough. `promises.md` says so, but the changelog does not tell users of 0.1.0.
That page also says that a case counts as a known issue where waiting would help. Waiting did help here, and `known-issues.md` has no row.

## Looser

| test or rule | how it is looser | what would restore it |
|---|---|---|
| `reverted_machines_wait_for_a_spare…`, `a_start_waits_for_a_spare…` (4 nodes to 5), `restored_hosts_wait_for_a_node…`, `machines_that_are_reverted_in_turn…` (6 to 8) | At the old sizes the census no longer stops them. Default masters that remember the epoch still do. Under stock servers each forms a second group. `promises.md` admits all four. | Keep the old sizes too: asserting a wait under own masters, and as `limit_` tests under stock servers. |
| `after_a_power_cut_a_voter_that_does_not_return…` | It asserted that a release is refused while a voter is silent, and now that it works. That refusal guarded against the second group above. | The same story with the spare written off too, asserting a refusal. |
| The limit on disks (`run/damage.rs`) | A bad disk on a wanted node counts even after a stand-in has its place. So seeds no longer add a second bad disk then. The promise narrowed with it, and both pages of promises say so. The changelog does not. | A start that asks every spare again, and not only the announced nodes. |
| Erasing a damaged copy after a write-off (`watch.rs`, `destroys`) † | The excuse ended when the group was whole again. It is now `generation() > 0`, which holds for the rest of the run, even for the last copy. | `log.is_regrowing` in its place. |
| Replaying what was given up (`watch.rs`, `applies`) † | Only a named node under its old id could apply such an entry. Now any follower whose log is of an earlier generation goes unchecked, be it a survivor or under a new id. | Excuse only the ids that the install named. |
| The simulated operator (`has_a_fit_majority`) † | It now helps a sound majority whose replicas say that they wait. So the product's own word can hide a needless wait. | Excuse only a group with an undecided drop. |
| `a_release_ends_the_wait_for_a_node_that_is_not_listed` (`1a5733e8`) † | It asserted a serving leader while a node was away. It now gives the clocks no command, and asserts only an election. | Write off the two for the clocks, and pay before they start. |
| `groups_with_no_replica_on_the_missing_node…` and `a_node_that_loses_power_beside_a_dropped_voter…on_any_disk` (`cc37a2c6`) † | Both are new. They lost the cases of three missing nodes and of an empty disk. The replacements assert recovery and no service. The docs state both waits of the clocks. | Keep the cases as `known_bug_` tests. |
| `held_by` in backup (`4079d5dc`), which is no test | Any owner may now draw on a hold, so the check had to go. But a lost transfer that shares a wallet and a timestamp with another owner's capture or void is given that draw. The fingerprint covers held money, so the backup should fail rather than be wrong. | Leave out draws that recorded events explain. Test a lost capture with another owner, and a tie. |
| `full_batches.rs` † | Confirmed rows went from 200..600 to 1..600, in a commit about something else. Repeated Prepares were needed in each of 24 runs, and now over 64 in all. The oracle still judges each outcome. | A floor worked out from the funds, or one on the sum of the runs. |
| The races of `money/tests/rules` | The code that they raced is gone. But they asserted that each kind was confirmed and each rule was met, and the seeds do not. A capture at the very instant of expiry is now told only to the history checker. | Add the kinds and reasons to `RARE_PATHS`, and drops too. Tell that capture to the engine. |
| The history checker after a chargeback (`7dd9f885`) | The old rule was wrong. But one privileged debit now lifts the limit on a wallet's unknown transfers for good. | Raise it by the sum of such debits. |
| `machines_whose_restore_a_step_has_hidden…`, `a_disk_from_a_backup_is_not_released…`, `a_backup_of_an_idle_node…` and two in `new_ids.rs` | Putting drops off keeps each fault alive, but none is now told under default limits. Reading found no loss with drops on. The first also went from 8 nodes to 12. | Run each with drops too, judged by the oracle alone. |
| `new_ids_form_no_group_by_a_restart_or_a_release` † | Its write-off was taken out, so no restart or release meets one that is half done. | Interrupt a write-off there. |
| `a_frozen_replica_takes_no_late_append…` and `a_survivor_that_skipped_from_the_same_term…` | The first no longer shows that the append came in time to matter. The second waits 1 s where it stopped at the first saved entry. | Assert the arrival, and aim at that entry. |

## Restored

Unlike the reading above, this was run. `after_a_power_cut_a_voter_that_does_not_return…` and the limit on disks need changes of protocol, and are not part of it.
The changelog names the two narrower assumptions under "Changed".

| test or rule | now | what it showed |
|---|---|---|
| The four stories at their old sizes | `masters_make_…` asserts the wait, and `limit_…_under_stock_servers` the second group. | Just what the reading said. |
| `destroys`, `applies` and `has_a_fit_majority` | As the table above says. Any undecided removal counts as a drop. | Seed 1611 [put a sound survivor in quarantine](write-off-generations.md#what-an-attack-found). |
| `a_release_ends_the_wait_for_a_node_that_is_not_listed` | It pays before the two start. | To write off the two is not enough. The spare's clock needs its release too, and the clocks then take over 5 s. The test gives them 65. |
| Three missing nodes, and an empty disk | Two `known_bug_` tests, with a row in `known-issues.md`. | Both still wait. |
| `held_by` | `backup/lost_holds.rs` takes away what recorded commits explain, and gives each draw to one lost operation. Ties have unit tests only. | **A wrong result.** A hold of 20 had a half-applied capture of 2 with another owner. The restored cluster held 18, but confirmed a capture of 19. The restore rebuilt the wallet's holds and not the hold's count of draws, which no fingerprint covers. It now rebuilds both. |
| `full_batches.rs` | Each run must repeat a Prepare, and the runs must confirm 300 rows on average. | They confirm 194 to 576, and 482 on average, so the old floor of 200 would fail once. |
| The races of operations | Each kind and each reason is counted. They are in `RARE_PATHS`, and so are drops. A story captures at the instant of expiry, and 1 ns later. | Nothing. |
| The history checker | A wallet's limit rises by the sum of its privileged debits. | Nothing. |
| The five stories without drops | Each has a twin under default limits. | Nothing is lost. The hidden restore is told among 12 nodes only, with the move begun 9 s sooner. Among 8, the absent voter is dropped and the move does not end. Both voters that are left are then put back, which is beyond the assumptions, and the oracle objects. |
| `new_ids_form_no_group…` | A twin interrupts a write-off at each of three stages. | Nothing. |
| `a_frozen_replica_takes_no_late_append…` | It stays, beside `an_append_that_arrives_between_the_freeze_and_the_new_log…`. That has a run with no write-off, in which the append must be taken. | The old story's leader sends its learner a snapshot and no append. |
| `a_survivor_that_skipped_from_the_same_term…` | It also stops as soon as the first entry of its term is saved. | Nothing. |

Lost refunds were [mended later](backup.md#a-lost-refund).

## The fault no longer exists

| test | why |
|---|---|
| The removed stories and unit tests of takeovers: own write-offs, claims, skips, former ids and marks of survivors | One entry now removes the lost, and that code is gone. `interrupted_write_offs.rs` covers the states in between. |
| The sabotages `best-copy` and `far-skips`, and that of asking spares in a write-off | The switches are gone or guard something else. The stories stay, and `ONE_LOG_IS_ENOUGH` is caught. |
| `takeover.cases`, and the write-offs of `rejoin.cases` and `search.cases` | They modelled takeovers. But `generations.pml` leaves out changes of members, so no model now has a write-off during a move. |
| `without_crash_vectors_a_learner…` | A stand-in now stands among two voters, and needs both. Two other tests still miss that safeguard. Nothing now shows that the two stories of learners can fail. |
| `a_stand_in_is_promoted_only_once…` and `dropped_clock.cases` | The announcement and the exclusion took their places, each with its own checks. |

## As strict

| test or rule | why |
|---|---|
| Erasing a damaged one of two voters | The old rule asked for two other copies, which two voters cannot have. The code accepts any other node's copy, where the journal says the other voter's. A committed drop makes those the same. |
| The other retold stories of write-offs | They keep their faults and the oracle. `serves_an_old_generation` also objects to a follower, and any leader of an old generation is now a violation. Those in which a retired node was refused now assert a fence, under masters that remember. |
| The four stories of clocks under stock servers, and the changed offset | They keep their assertions. They asserted a wait with no step, so serving under own masters is no wrong answer. |
| `restored_out_of_reach`, `a_healed_group_outlives…`, the restarts that overlap, the two known bugs that pass, and `shortens` | They ask for more than before. |
| The reordered stories of stand-ins, and two in `searching.rs` | They reach the same states by the new steps. |
| Batched commit | It changed no fault test. The round trips moved to `wire/batch.rs`, and the ring's test was renamed. |
| The other examples of `money/tests/rules` | They are in `features.rs`. |
| The rot of one replica, the rival operators, the oracles for operations and the feed, and the expired hold in `serial.rs` | They mend the check or add to it. |
| `census.cases`, `generations.cases`, the races of operations, `checkers/` and the other tests on real processes | They follow the design as built, or add cases. |

## A calm beside slow checkpoints

One seed in 4,000 ended with a lead that had not returned to its usual node after 90 s. Every request had its outcome. The seed had drawn checkpoints of up to 447 ms, for six groups and a limit of 500 bytes.
So some checkpoint was over a second old every few seconds, each node in turn was sick by its writes, and each relapse kept its leads away for longer, up to 60 s. That is the documented policy, and its code had not changed.
The check assumed that all faults had stopped. Now, if a lent lead is all that is unsettled and checkpoints take over 350 ms, they become quick and the check waits once more. No other seed tells another story.

## A reboot just after a drain

`all_restart_after_two_dead_machines_were_drained…` passed on a busy machine, and failed on an idle one. It rebooted all voters 0.2 s after `drain --no-wait`, before the group had logged the new file.
Such a start must hear every node that the old file listed, which included the two dead ones. The test is about the clocks, so it now waits for the drain to settle first.
