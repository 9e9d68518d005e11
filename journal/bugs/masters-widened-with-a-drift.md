# A drifting reference beside a lost file cost a cold start

**Who found it.** `meridian chaos` [twice took over 30 s](../long-runs-of-faults.md) to recover from a reference's wrong clock. Those runs were not traced.
A sweep in the simulator, of such faults beside a pause or a lost file of another reference, gave one pair that ends in a cold start. It is likely the same.

**How it showed.** A's counter gains 8,000 ppm for 4 s while B is away. B returns without its file. No node served for 23 s more.

**The cause.** A master that hears two references takes the span of both. It kept its last agreement against a jump, but widened with a drift until it had no time. Nobody could then say whether A or C was wrong.

**The fix.** While no two references agree, a master keeps its last agreement for as long as that is the narrower.

**The cost.** Such a master says that it is in holdover after a second. With a slow drift the three references still took up to 7.5 s to agree again, but none of 144 runs needed a cold start.

**The test** is `a_drifting_reference_beside_one_that_loses_its_file_costs_no_cold_start` in `sim/src/timekeeping/stories.rs`.
