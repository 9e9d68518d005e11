# A reboot spread the doubts of one flapping source

**Found by** an outside check of 0.5.0.

**How it showed.** One source of nine flapped by 70 ms and was then right. Another master of its region later rebooted. From then on all regions refused payments, until an operator settled the masters.

**The cause.** A master that sets its clock took over the worst doubts of those that it followed. So one master's doubts, which a quorum outvotes, became a quorum's.

**The fix.** It still takes the worst. But [doubt now decides no transfer's order between regions](../time-without-history.md), and it ends by itself, so it stops nothing.

**A fix that was wrong.** A master whose saved offset still gave the time kept its own doubts, as after a pause, and added only those that more than `liars` shared. That passed the script and 900 new seeds.
Seed 3000007441 then misordered one region by 139 µs. Two masters of three rebooted, the liar among them, while small steps hid in their downtime. They followed the one honest witness, and dropped its doubts. Their own offset proved nothing, since they had chosen it only for being near the witness's.

**The tests.** `a_reboot_does_not_spread_the_doubts_of_one_flapping_source` in `sim/src/timekeeping/converging.rs`, and that seed in `seeds_that_once_failed_pass`.
