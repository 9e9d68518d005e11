# A small step paused all regions for over 7 s

**Who found it.** A comparison of the promises with those of 0.3.0. [Another fix](masters-hid-a-step.md) had added a second to the promised pause, and the figure had been changed to match.

**How it showed.** Regions are 80 ms apart, masters follow real sources, and those step by 20 ms. No node served for 7.3 s. Where servers [limited the rate](kisses-out-of-phase.md), any step cost a minute.

**The cause.** A clock that had seen a step refused each slow answer that could hide it, or whose sender had not just heard its masters. A clock that has restarted knows less, and joins on the same answers with a doubt.

**The fix.** Both now join with that doubt, if it is under 350 ms. The pause is under a second.

**The cost.** For 6 or 7 s requests take up to two round trips longer, where they were refused.

**What is left.** Beside a silent region whose nodes are all retired but one, there is no answer to measure a doubt by. Under masters that follow real sources, that pause is still a second longer than promised
(`known_bug_under_following_masters_a_step_beside_a_silent_region_…`). By reading, so is that of a small step between regions over 350 ms apart.
The second is how old a master's word may be before it admits holdover. To win it back, masters would have to ask their sources about ten times a second.

**The tests** are in `sim/tests/clocks/step_downtime.rs` and `rate_limits.rs`. `late.pml` has the rule. It now also has masters in holdover, clocks that do not hear them, and a doubt that outlasts a lapse of support. It found no fault in those.
