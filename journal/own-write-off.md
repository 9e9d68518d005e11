# A replica that had applied its own write-off ignored its group for good

**How it showed.** Seed 15421473 ended with a learner that never caught up, so its group stayed a voter short. No answer was wrong.

**The cause.** A written-off voter came back before its removal was known to be committed. The survivor was cut off, and another voter was elected with its vote and sent it the log. So it rejoined, and then applied its own removal.
It should then have gone on as the learner that its node was given next, which it hears of from reports. But it took every report for one from a history that it had parted from.
`is_defied` knows a written-off replica that has followed the survivor by a log that ends within 64 terms of the takeover's. Here the second voter had been told of the write-off too, and had skipped further, so the survivor was elected thousands of terms above its takeover.
And only a replica that had not rejoined gave way.

**The fix.** A replica also gives way to one that has rejoined if its own log has written it off, it is no voter and is not taking over, and the reporter knows of every write-off that it does (`is_out_with` in `engine/src/replica/salvage.rs`).
It then has no history of its own to defend. How the others judge its reports is unchanged.

**What it costs.** Nothing.

**The test** is `a_replica_that_has_applied_its_own_write_off_goes_on_as_a_learner` in `sim/tests/membership/written_off.rs`. No model has two write-offs that part.

**What is left.** If the second survivor reboots just then, it and the written-off replica wait for each other, with or without this fix. A release does not help. To stop that replica and write it off again does.
The test is `known_bug_a_survivor_that_reboots_waits_for_a_replica_that_has_applied_its_own_write_off`.
