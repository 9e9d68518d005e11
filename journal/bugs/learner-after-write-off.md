# A learner ignored its leader for ever after a write-off

**How it showed.** A learner had installed a checkpoint and little of the log when two voters were lost. The survivor took over and added that node again. The group never got its third replica, even after restarts.

**The cause.** A replica's id holds the index of the entry that added it. Only the lost had that entry, so the new id was lower than the old. A replica went on under a new id only if that was higher, and only a blank one was dropped.

**The fix.** A replica with no leader also takes a lower id, if the newest report shows that its node has that id after a write-off, and all its own log is within what the write-off kept. It keeps its files, and recovers as an old disk does.
If that report was out of date, nothing is lost: an id from after the write-off has never counted on a log from before it. The fix costs nothing.

`models/new_id.pml` found two more ways for a replica to end up under an id that its leader does not know. The lower id may be from before the write-off, if the survivor lacks its removal too, and that was not taken.
And a written-off replica that is started again still reports the higher id, to which the replica went back for good. It now takes a higher id only from a log of its own last term or a later one. `replica/tests/starts.rs` has a test of each.

A replica that holds more than the write-off kept goes into quarantine instead, where its files stay, and its node is filled anew.

One that is [damaged too](damaged-learner-after-write-off.md) is filled anew as well.

**The tests** are `a_half_filled_learner_is_added_again_after_a_write_off` and `so_is_one_that_had_more_than_the_survivor` in `crates/sim/tests/membership/filling.rs`.
