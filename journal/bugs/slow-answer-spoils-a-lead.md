# One slow answer of a referee stopped a group at the next step

**How it showed.** Seed 11014092, under stock servers. One node was down and another had just restarted when all sources stepped. A third threw its proofs away, and its groups waited for an operator.

**The cause.** A node keeps each [referee's](proof-thrown-away.md) *lead*, which is how far that counter is ahead of its own. A question had waited 200 ms for the restarted referee, so its answer put the lead 86 ms off, and replaced a good one.
No lead is renewed after a step until that is borne out, and no later answer was within 50 ms of this one.

**The fix.** An answer that only its delay sets apart does not replace a lead that is more exact, even with the drift since. It costs nothing.

**The test** is `a_slow_answer_does_not_spoil_a_good_lead` in `store/src/referees.rs`.
