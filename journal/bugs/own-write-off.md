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

**It came back.** In seed 15431580 the replica had logged its write-off, and missed the one message that tells of the commit. In 15440749 it was not written off: the survivor committed the last step of a move, which removed it, before it removed the lost.
In both the survivor led far above its takeover's term, so the replica ignored its group for good.
So a replica also gives way to a reporter that has removed it, if that one's log ends within 64 terms above its own and its term is no lower. Two histories come so close only by the chance that [two write-offs](skips-from-one-term.md) always have of passing for one.
The other conditions stay. The tests are `so_does_one_that_has_only_logged_it` and `a_replica_that_is_moved_away_during_a_takeover_is_dropped`.
`a_voter_that_has_skipped_listens_to_its_own_write_off_only_from_a_term_just_above` in `engine/src/replica/tests/changes.rs` holds it to those bounds.

**What is left.** By reading, such a replica still ignores its group if it is cut off for 64 more elections or another write-off.

If the second survivor reboots just then, it and the written-off replica wait for each other, with or without this fix. A release does not help. Nor does a write-off of the other nodes. To stop that replica and write it off again does.
The test is `known_bug_a_survivor_that_reboots_waits_for_a_replica_that_has_applied_its_own_write_off`.
