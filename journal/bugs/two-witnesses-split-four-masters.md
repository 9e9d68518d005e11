# Two witnesses split four masters for good

**Found by** seed 420028276, and shown on real processes by an outside check of 0.5.0.

**How it showed.** Of four masters one was off, one was paused, the sources stepped by 10 ms and a third rebooted. All faults ended, but no time came back, and no command helped.

**The cause.** The two clocks that had run on were 10 ms apart. Each rebooted master followed the one whose offset was like its own, so neither time had three. Witnesses counted as parted only if there was a quorum of them.

**The fix.** Any witnesses that differ count as parted, if enough masters are there to restart the time instead. A restart is always safe, and with fewer masters they are followed as before.

The first form of this looked only at the master's own region, while a restart needs all. A tester showed a new stop by that: with the far region down, one liar beside two rebooted masters. So every region must now be able to restart, or one of them must have a time to take. `a_liar_does_not_block_two_rebooted_masters…` shows it.

**The cost.** With several regions, such a region takes another's time, and so waits to hear one.

**The test.** `two_witnesses_that_differ_do_not_split_four_masters`, in `sim/src/timekeeping/converging.rs`.
