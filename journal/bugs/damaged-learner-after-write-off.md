# A damaged learner kept its node from being filled after a write-off

**How it showed.** A half-filled learner was in quarantine when its group lost two voters. The survivor added that node again [under a lower id](learner-after-write-off.md), and the group never got its third replica.

**The cause.** A damaged replica takes no new id. It is dropped once a leader vouches for it or a log has removed it, and the survivor had never heard of it.

**The fix.** It is also dropped once the newest report shows that its node was given another id after a write-off, while all its own log is from before. Its book stays in quarantine meanwhile. That costs nothing.

If it also held commits that were given up, [its files stay](learner-that-nobody-named.md).

**The test** is `a_half_filled_learner_that_is_damaged_too_is_filled_anew` in `crates/sim/tests/membership/filling.rs`.
