# A strong read outwaited a ring, for a result that was never sent

**How it showed.** Six nodes in three regions were [cut into a ring](election-across-a-healing-cut.md). In two simulated runs of 384, a strong read of a busy wallet waited for up to 1.20 s, where 1.18 are promised.

**The cause.** A detour can work one way before the other. An owner's Prepare reached the wallet's leader, but the owner had heard nothing from there, and gave that leader up for its silence.
When the attempt ended it knew no leader, and told nobody. The read waited until the participant asked.

**The fix.** A result also goes to a leader that was given up only for its silence (`crates/engine/src/leader/coordinator.rs`). It is a fact, so it does no harm wherever it arrives.
The longest read in the same runs now takes 1.10 s.

**What it costs.** One message to a dead or starved leader for each attempt that ends meanwhile.

**The test** is `nor_does_a_strong_read_outwait_such_a_ring` in `crates/sim/tests/cut_links.rs`.
