# A step that no clock saw put timestamps out of order

**Who found it.** An independent test of the clocks, on real processes. The documents had listed it as a limit, and the simulator's oracle excused it.

**How it showed.** One region's masters stepped back 2 to 4 s before the others': once by 14 ms under bounds of 8 ms, or twenty times by 0.1 ms under healthy ones. `Now` went back between regions, and a transfer landed below an earlier leased read.

**The cause.** A clock took a step for one only if its new interval missed its old line. Otherwise it moved to the new line at once, while other regions still answered from the old.

**The fix.** The ledger orders by [a cover of the last 7 s](../cover.md), which has the cost. The oracle excuses no step, and the seeds draw steps from 10 µs, also in stairs and apart between regions.

**The test** is `far_regions_keep_order_across_steps_that_no_clock_sees` in `sim/tests/clocks/small_steps.rs`.
