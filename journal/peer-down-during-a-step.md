# A peer that was down during a step could not bear it out

**How it showed.** In seed 13005676, under stock servers, one of four machines was dead. Another's process was down for 0.9 s while all sources stepped back. The groups of the dead node then waited for it.

**The cause.** After a step a node asks its [referees](proof-thrown-away.md) whether its counter has lost time, and here it needed both that were left. The one that had been down found the counter right.
But it had [missed counts](stale-tallies.md) of the node's tally, and so counted against the node, which gave up its proof.

**The fix.** A tally shows a restore whose [counter was set forward](counter-set-forward.md), and the node sees that as a gap in its own running. So missed counts now matter only in a doubt that includes such a gap.
Without one, the counters decide, unless the node's [has been catching up](counter-that-catches-up.md). A referee that has rebooted, or that remembers a higher count, still counts against the node. And the tally still rises only on the word of those that have kept hearing it.

**The cost.** The mark's record is a byte longer.

**What is left.** If the node was itself paused or restarted, it has had a gap, and [waits as before](stale-tallies.md).

**The test** is `a_peer_whose_process_was_down_during_a_step_bears_it_out` in `sim/tests/membership/steps_or_restores.rs`. `models/era.pml` finds the stop with `MISSED_COUNTS_ALWAYS_OPPOSE`.
