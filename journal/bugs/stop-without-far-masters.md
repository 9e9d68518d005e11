# A region stopped without the masters of most others

**Found by** the author of the wait for far clocks, who listed it as a cost. It broke a promise that 0.5.0 kept.

**How it showed.** The first of two regions was lost, or two of three lost their masters. After 10 s the other served only the past, although its groups had their majorities.

**The cause.** It could not tell whether the others went on, and knew nothing of their clocks once its leases had ended.

**The fix.** It carries their clocks on, and waits 1.8 ms longer each second. [The design](../without-a-quorum-of-regions.md) has the costs, and why it must still stop in the end, which it does after 36 minutes.
A tester then found three more stops in it: masters that rebooted got no hull, a healthy node refused reads if its witnesses had no quorum, and audits gave up on their timestamp after 0.9 s.

**The tests.** `the_second_region_pays_without_the_masters_of_the_first`, `a_region_without_a_quorum_of_regions_pays_and_keeps_order_both_ways`, and `sim/src/timekeeping/carrying.rs`.
