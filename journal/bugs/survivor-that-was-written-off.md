# A survivor that its own log had written off kept the only copy, and then set it aside

**How it showed.** In stories that drew faults at random. A written-off voter came back during a takeover, and was [sent its own removal](own-write-off.md). Then the survivors were lost too, and it took over as the best copy.
It confirmed transfers, but no other replica ever got them. If it had promoted a learner, the group stopped, and at its next start it moved its files to quarantine.

**The cause.** It made itself a voter again under its old id, which the log still listed as written off. Every replica that applied that log ignored it from then on, and their reports told it that its files were in the way.

**The fix.** Such a survivor does not take over. It takes an id that no log has, and starts anew as a learner (`take_unused_id` in `engine/src/replica/leaving.rs`).
If it has only logged its write-off, it does so once it is elected and has applied its log. It has served nothing by then, and changed no member. The next write-off is an ordinary takeover by a learner.

**What it costs.** The write-off must be said again. The first command exits with 1, and says to try again.

**The test** is `a_replica_that_its_own_log_writes_off_can_be_the_next_survivor` in `sim/tests/membership/written_off.rs`. No model has this case: `takeover.pml` has no ids and one write-off, and in `new_id.pml` the node never takes over.

**It came back.** At first every such survivor was elected before it took its new id, and so committed an empty entry. If the lost returned before the second write-off, they elected a leader as usual, who replaced that entry.
The survivor then never caught up, and could even be made a voter. So one that has applied its write-off now takes the id first, and logs nothing. The test is `a_survivor_that_has_applied_its_own_write_off_follows_the_lost_if_they_return`.

One that had already gone on as a new learner [goes back to its former id](survivor-under-a-new-id.md).

## What is left
One that has only logged its write-off is still left behind in that way. The entry is empty, and the group serves, but it is a copy short until that folder is emptied.
Such a survivor is still a voter as far as it knows. If it gave up that id first, voters that return could wait for its report for ever.
The test is `known_bug_a_survivor_that_has_only_logged_its_own_write_off_cannot_follow_the_lost`.
