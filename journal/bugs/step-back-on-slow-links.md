# A step back stopped a cluster with slow links

**How it showed.** Three simulated regions were 140 ms apart, and all time sources stepped back by 200 ms. A minute later no group had a leader. Nothing would have ended that before the old line expired, after 500 s.

**The cause.** After a step back a lane [holds a frame that is late on the old line](second-entry-after-a-step.md), whatever its sender's masters say, until that sender names one of the lane's own frames.
On a slow link every frame is late on both lines. So both ends held all that the other sent, and neither named any.

**The fix.** A restore that a step has hidden makes that step look smaller to the restored machine. A frame tells the time on both its sender's lines.
If it is late, and those are as far apart as the receiver's own, to within 10 ms, it is held like any late frame and no more.
Of any two lanes at least one finds that. It then names the other's frames, which is what that one waited for. No model has this rule, or the one that it eases.

**What it costs.** On a slow link, a step back can hide 10 ms more of a restore, and the errors of the readings.

**The test** is `payments_go_on_after_a_step_back` in `crates/sim/tests/clocks/slow_links.rs`.
