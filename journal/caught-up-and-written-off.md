# A written-off voter that had caught up was never refilled

**How it showed.** Three voters of five were written off, and the survivors stopped half way through removing them. All five were started. The group served, but one node stayed a removed replica for ever, and its new learner never began. The simulator found it as a failure of progress.

**The cause.** That voter was still a member when it returned, so it got the survivors' log, with their skipped terms, before its removal was committed. A written-off replica in a skipped term was taken to have
[gone on by a write-off of its own](written-off-in-turn.md). So it ignored every report, including those that tell it to make way.

**The fix.** A log that ends in the takeover's own term, or just above it, is the survivors' (`is_defied` in `engine/src/replica/salvage.rs`). Only a further skip from there counts as another write-off.

**What it costs.** Two write-offs that part are told apart only if their terms differ by more than 2^15. After a step back that was already left to chance.

**Test.** `a_written_off_voter_that_catches_up_before_its_removal_is_refilled` in `crates/sim/tests/membership/written_off.rs`.
