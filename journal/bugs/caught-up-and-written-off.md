# A written-off voter that had caught up was never refilled

**How it showed.** Three voters of five were written off, and the survivors stopped half way through removing them. All five were started. The group served, but one node stayed a removed replica for ever, and its new learner never began. The simulator found it as a failure of progress.

**The cause.** That voter was still a member when it returned, so it got the survivors' log, with their skipped terms, before its removal was committed. A written-off replica in a skipped term was taken to have
[gone on by a write-off of its own](written-off-in-turn.md). So it ignored every report, including those that tell it to make way.

**The fix.** A log that ends in the takeover's own term, or just above it, is the survivors' (`is_defied` in `engine/src/replica/salvage.rs`). Only a further skip from there counts as another write-off.

**A first version lost transfers.** It took any log within 2^15 terms of the takeover for the survivors'. But once the sources have stepped back below an earlier write-off, two later ones skip from the same term, and often land that near.
A survivor that had been written off in turn then came back and led, and the money was spent twice. So the log must now end within 64 terms, and its replica's members must show no write-off that the survivors do not know of.

**What it costs.** A voter that catches up after 64 more elections, and before its removal, is still not refilled until its folder is emptied.

**Tests.** `a_written_off_voter_that_catches_up_before_its_removal_is_refilled` and `a_write_off_to_a_term_nearby_is_not_taken_for_catching_up`, in `crates/sim/tests/membership/written_off.rs`.
