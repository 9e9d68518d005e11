# An even number of masters without sources drifted apart

**Found by** an outside check of 0.5.0.

**How it showed.** Four nodes with no sources and no fault refused all payments for 2.5 s each minute. So did three, of which one was down.

**The cause.** A master steered only if its clock missed the quorum's interval. Among an even number, the two middle clocks are that interval's ends, so neither moved until they were 5 ms apart.

**The fix.** It steers if its clock misses the range in which that interval's *middle* can lie. For an odd number that is the same range as before.
To aim at the measured middle at every tick would be simpler. But paths that are 20 µs slower one way would then move all masters by 100 ppm.

**The cost.** Beside a dead master of three, a liar can pull the third along at the rate of slewing.

**The test.** `an_even_number_of_masters_without_sources_stays_together`, in `sim/src/timekeeping/converging.rs`.
