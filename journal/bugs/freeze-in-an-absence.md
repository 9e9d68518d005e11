# A release let written-off nodes form a second group

**How it showed.** Two processes of three were killed and written off. One's machine stood still meanwhile, and the sources stepped back by as much. Both were started out of the survivor's reach and released, and they elected a leader.

**The cause.** A release [goes by the absence of a proof that was given up](release-after-a-lost-proof.md), since only a restore was thought to make that wrong. But a step back hides a freeze too, and the mark then has the node down for a moment only.

**The fix.** When its era ends or is in doubt, the mark keeps the absence only if as many referees as must after a pause have answered, can be [traced](new-referees.md), and show no lost time.

**What it costs.** If most voters restart beside a dead one while their referees reboot, it takes a write-off again, and not just a release.

**The test** is `nor_if_a_step_back_has_hidden_a_freeze` in `sim/tests/membership/written_off.rs`. No model has changed.
