# The seeds no longer missed a safeguard

**How it showed.** `a_fresh_reading_is_missed_within_5000_seeds` failed. It switches off the rule that [only readings from after a request count](../fresh-readings.md), and demands that some seed then breaks a promise.
None of 5,000 did, where one in 250 used to. No node had misbehaved, but the seeds would not have noticed if that rule had been broken.

**The cause.** The seeds make two clocks wrong in turn, mostly by seconds. Since [frames from a wrong clock are held or dropped](two-futures-of-a-term.md), a node that is so far off gets little done, with the rule or without.
What only the rule prevents is a node that has kept a reading from the future, and is later ahead by under 100 ms. The seeds hardly ever drew that. We inferred this from the one story that still failed, and from which draws brought the failures back.

**The fix.** Half of those faults now play just that (`slightly_afterwards` in `crates/sim/src/run/clock_faults.rs`). Without the rule, 14 of the first 2,000 seeds fail, not counting those that step the sources.

**The test** is the one that failed, with its seeds and limits unchanged.
