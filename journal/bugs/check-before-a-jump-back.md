# A jump back made an old answer of the masters pass for a new one

**How it showed.** Under stock servers a leader was put back by 3 s, and the sources stepped back by as much. A follower heard no master, and its counter jumped back by 2 s. Its frames took a second, so the leader did not find them ahead. It took the leader's second entry in the place of a confirmed transfer.

**The cause.** A late frame counts only once [the receiver's masters have answered a later question](second-entry-after-a-step.md). Both moments are readings of the counter, and after the jump the last answer's was the higher.
A wait that had begun before the jump was safe until it was [made to begin anew](jump-back-on-slow-links.md).

**The fix.** An answer whose reading has once been ahead of the counter counts for nothing.

**What it costs.** After a jump back, late frames wait for the next poll of the masters.

**What is left.** A counter that loses all of the undone time finds the frames on time, like that of a [frozen follower](two-futures-of-a-term.md#what-is-left).

**The test** is `nor_if_the_counter_of_that_follower_jumps_back` in `crates/sim/tests/membership/second_entries.rs`.
