# A release was refused to two nodes that had been down together for a moment

**How it showed.** Beside a dead voter, two processes were down together for 2 s, and one [lost its proof](stale-tallies.md) on its return. `release` was refused for both, so it took a write-off.

**The cause.** A release stands for the proof, and not for the [backers](written-off-restart.md). One restarted voter backs another if they were down together for under 5 s. But the mark forgot when its node had been down as soon as its era ended.

**The fix.** The mark keeps that, and a replica that gives up its proof keeps it for a release. It can be wrong after a restore, which the operator denies, or after [a hidden freeze](freeze-in-an-absence.md), which the referees must rule out. It backs no other replica by it.

**What it costs.** Nothing. A further restart before the release forgets it again, and so does a jump of the node's counter.

**The test** is `a_release_ends_that_stop_unless_the_two_were_long_down_together` in `sim/tests/membership/steps_or_restores.rs`. In `models/rejoin.pml` a proof is never given up this way, so no model has changed.
