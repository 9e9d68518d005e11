# The simulator took a reference for right while its line was wrong

**Who found it.** A sweep of seeds. Seed 341011664 failed with `("reference", 2) is 471.85µs below what ("reference", 1) said had passed`.

**How it showed.**
1. Reference 0 was down for 20 s. Its pledge to 1 stayed on its disk.
2. The counter of 1 gained 926 ppm for 14 s, mostly while 2 was cut off. That took its line about 10 ms from the counter of 2.
3. The faults ended. All intervals were 11 ms wide or more, and they overlapped. So the simulator took 1 for right again, although its line was above the interval of 2.
4. In the next episode 0 jumped, was outvoted, and took an interval that was narrow enough to confirm 1. Its pledge had held all along, so 1 narrowed from 11 ms to 9 µs, on its line.

**The cause** is the oracle's. Reference 1 was still the one wrong machine. At that moment 0 was right again, so the run was within the promises, which let one reference serve a wrong time.
The oracle judged whether a fault was over by intervals alone, and a reference's counter also carries its line.
The masters outvoted 1. No master, node or other reference was out of order, even with no allowance for unseen steps.

**The fix.** When an episode ends, its wrong reference stays wrong for as long as another process rules out its line or its interval. Only that one process's reading is left out.
The master and the node on its machine are checked, and no step is excused. It must come right before the next recovery ends, which is a new check. The seed draws the same faults at the same times.

**What was not built.** The active reference could start from its present interval when a third contradicts such a leap. That would not help while the third is out of reach,
and it could cost a cold start after a long stop. With the third out of reach this is the unseen step that `knowing.rs` names, only later. The oracle does not excuse that after the episode, so a seed may yet show it.

**The cost.** None to the product. Of 3,971 other seeds of the clock alone, 9 ended an episode with such a reference, and all passed.

**The test** is `a_wrong_line_that_a_wide_interval_hid_misleads_nobody_else`, in `sim/src/timekeeping/stories.rs`. It fails under the old oracle in the same way, and asserts that the wrong line is served.
