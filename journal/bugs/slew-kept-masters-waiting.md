# Rebooted masters waited for as long as their sources slewed

**Who found it.** The masters' seed 3000007490.

**How it showed.** All sources slewed at 500 ppm, and a region's masters rebooted. They waited "for a step to reach all sources" until the slew ended. A single step during their silence made a restart of the time up to 8.6 s longer.

**The cause.** A master took no new time within 8.6 s of a step, its own or its peers'. A fast slew is booked as one step after another.

**The fix.** The rule is deleted. It dates from when order between regions rested on like offsets, and it never covered a step that comes later, or during the reboot.
Masters whose sources differ propose different times, and so wait by themselves until a quorum agrees. One that has booked a step which another region may lack is in doubt.

**The tests.** `sources_that_slew_fast_do_not_keep…`, `a_restart_with_a_new_offset_is_over_within_15_s`, and that seed.
`a_step_just_as_a_region_sets_its_clocks…` had passed through the wait: after it, the master dropped its booking all the same. It now demands doubt of every master, and the booking of each that had set its clock. It also plays on through the other region's step.

**The cost.** A region that follows another within seconds of a step that hides in their distance takes the other's offset from before that step. It is then in doubt until the difference is given back.

**The restart that took 7 s longer** with a new offset had three causes. This was one. The covers also held the sources' time under the old offset, which was [mended earlier](../waiting-for-far-clocks.md#wrong-guesses), and that test guards too. The third needs [distant regions](round-trip-of-cover.md#seven-seconds-after-every-reboot).
