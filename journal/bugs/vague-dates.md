# A machine that had long had no time hid a restore

**How it showed.** A follower heard no master for 1,000 s. The other follower was put back by 800 ms, heard no master either, and gave it its vote. A confirmed transfer was lost. No source had stepped.

**The cause.** A node whose clock refuses dates its frames by its counter, give or take a thousandth of the time since. Within that a frame is neither [from the future](snapshot-then-restart.md) nor [late](two-futures-of-a-term.md), at either end.

**The fix.** However wide a peer's dates are, they run on with our counter, and a restore makes them leap. While the two reckonings are together over 50 ms wide, a leap of over 100 ms makes a lane wait for its referees, as at a [meeting](peer-with-no-old-line.md).
After a silence of 50 s drift could hide a leap, so that counts as one. No proof is given up for this wait, since it ends when both clocks tell the time again.

**What it costs.** A node whose clock has refused for 25 s, and whose referees are silent, takes nothing for its replicas from a peer that it has not heard for 50 s. So if its leader dies, that group can wait for its masters or for a stand-in.

## What is left
If the peer's frames become slower by just the undone time, its dates do not leap. The restored machine then reads what it would if nothing had happened, and the peer what it would behind a link that is slow the other way.
A machine with no time could hold every frame until its sender's masters have spoken, and its peers could do the same with its own. It would then count as dead until it heard its masters, and that was not built.

**The tests** are `nor_does_a_machine_that_has_long_had_no_time` and `known_bug_a_peer_that_is_slow_by_the_undone_time_hides_a_restore_in_its_vague_dates` in `sim/tests/membership/blurred.rs`. No model has dates with errors.
