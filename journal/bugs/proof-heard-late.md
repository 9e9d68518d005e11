# An old disk was trusted for a proof that it had heard too late

**How it showed.** Two nodes told the time and stopped, and all sources stepped back. One came back on an old disk. The other came back later, just before the clocks reached the last answer again.
A line began without that other, and `Now` went back by 100 ms. It could be up to 1.2 s.

**The cause.** A node that [has heard every node's proof](old-disk-begins-a-line.md) counts as if it had saved it. But a saved proof keeps a lane waiting for 1.4 s more, since answers go beyond it.
One that is heard does so only if it is ahead of the clock, or comes during the wait. This one came after the wait, and a little behind the clock.

**The fix.** Such a node counts, and is a sponsor, only once its clock is 1.4 s past what it has heard (`is_past_what_it_heard` in `engine/src/lane/joining.rs`).

**What it costs.** Beside a missing node, a rebooted one may count up to 1.4 s later. Joining by two that serve is as fast as before.

**The test** is `an_old_disk_that_hears_a_proof_late_waits_for_what_was_told_beyond_it` in `sim/tests/clocks/old_disks.rs`. `models/memory.pml` has no time, and so cannot show it.
