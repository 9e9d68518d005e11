# A reboot spread the doubts of one flapping source

**Found by** an outside check of 0.5.0.

**How it showed.** One source of nine flapped by 70 ms and was then right. Another master of its region later rebooted. From then on all regions refused payments, until an operator settled the masters.

**The cause.** A master that sets its clock took over the worst doubts of those that it followed. So one master's doubts, which a quorum outvotes, became a quorum's.

**The fix.** Any quorum may have only one honest master, so each honest master's doubts are enough by themselves. A master therefore takes those of the `liars` + 1 least doubtful, of which one is honest.
Among three masters that is still both others. But if its saved offset still gives their time, its source is where it left it. It then knows as much as after a pause: it keeps its own doubts, which it now reads back from its file, and adds those that more than `liars` share. `heeded` in `master/setting.rs` has the rule.

**What is left.** Of 2 × `liars` + 1 masters, one that returns to another offset, or on an empty disk, still takes the worst. The one with doubts may then be the only honest master that saw a step. That ends only when [doubt decides no transfer's order](../time-without-history.md).

**The cost.** None. No message or file changed.

**The test.** `a_reboot_does_not_spread_the_doubts_of_one_flapping_source` in `sim/src/timekeeping/converging.rs`.
