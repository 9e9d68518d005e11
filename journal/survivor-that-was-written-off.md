# A survivor that its own log had written off kept the only copy, and then set it aside

**How it showed.** In stories that drew faults at random. A written-off voter came back during a takeover, and was [sent its own removal](own-write-off.md). Then the survivors were lost too, and it took over as the best copy.
It confirmed transfers, but no other replica ever got them. If it had promoted a learner, the group stopped, and at its next start it moved its files to quarantine.

**The cause.** It made itself a voter again under its old id, which the log still listed as written off. Every replica that applied that log ignored it from then on, and their reports told it that its files were in the way.

**The fix.** Once such a survivor is elected and has applied its log, it changes no member. It takes an id that no log has, and starts anew as a learner (`take_unused_id` in `engine/src/replica/leaving.rs`).
It has served nothing by then. The next write-off is an ordinary takeover by a learner.

**What it costs.** The write-off must be said again. If the lost return in between, they may elect a leader as usual, and the survivor's folder may then have to be emptied.

**The test** is `a_replica_that_its_own_log_writes_off_can_be_the_next_survivor` in `sim/tests/membership/written_off.rs`. No model has this case.
