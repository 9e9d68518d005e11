# A learner that the survivor never knew lost what a write-off gave up

**How it showed.** In the simulator a learner had more than the survivor, which lacked the entry that added it. It was down for the write-off. If it was damaged too, its files were deleted after the repair,
though they may have been the only record of the transfers that were given up. If its node had been replaced meanwhile, the replica stayed there and never moved aside.

**The cause.** Both rules went by the log's list of the written-off, or by its removals. Neither names a replica that the survivor never heard of.

**The fix.** A replica moves into quarantine if the members lack it and any takeover gave up its last entries (`is_given_up_by` in `engine/src/replica/leaving.rs`).
In a group that has had a takeover, the files of every damaged replica are kept. A damaged log cannot show what it held, so no narrower rule would do.

**What it costs.** After each later repair in such a group, an operator must delete a folder. A learner of that kind that held nothing more than the survivor stays on its replaced node, where it does no harm.

**The test** is `a_learner_that_the_survivor_never_knew_keeps_the_files_with_what_was_given_up` in `sim/tests/membership/filling.rs`.
