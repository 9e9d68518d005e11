# A peer that was down during a step could not bear it out

**How it showed.** In seed 13005676, under stock servers, one of four machines was dead. Another's process was down for 0.9 s while all sources stepped back. The groups of the dead node then waited for it.

**The cause.** After a step a node asks its [referees](proof-thrown-away.md) whether its counter has lost time, and here it needed both that were left. The one that had been down found the counter right.
But it had [missed counts](stale-tallies.md) of the node's tally, and so counted against the node, which gave up its proof.

**It is open.** We let missed counts speak against a node only if it had seen a gap in its own running. That [lost a confirmed transfer](counter-that-catches-up.md), and so did a narrower form of it, so both were undone.
The groups wait for the dead voter, or for `meridian release`.
A node that gives up its proof is doubted too, and counts as missing beside the dead one. Of four machines the rest are then no quorum, so every clock waits as well, as in seed 16014196.
`status` names the dead node, and the same release ends that (`a_release_ends_the_wait_of_the_clocks_after_a_step_beside_a_peer_that_was_down`).

**The test** is `known_bug_a_peer_whose_process_was_down_during_a_step_cannot_bear_it_out` in `sim/tests/membership/steps_or_restores.rs`.
