# A drift behind a slow path kept the lead moving

**How it showed.** In the simulator one reference's counter ran about 600 ppm faster than the other two. Its answers took 8.5 ms to reach one of them, and its host was cut off from the masters' other hosts.
All three intervals grew by about 0.2 ms a second, and after more than a minute nodes on other hosts refused. No timestamp was wrong.

A wider search then gave that host slow paths to both others, either way, with cuts, small jumps, restarts and a dead disk. Of 600 runs 12 stopped nodes, most of them within 15 s and for a second reason.

**The causes.**
- The wrong reference was never outvoted, and stayed at the edge of the other two. A standby is always a little wider than the active reference. So for a moment it met the wrong one when the active one no longer did,
  and the active one took it to be [torn](drift-behind-a-slow-path.md) and gave up the lead. Each takeover widened both.
- A standby that was truly torn said so only if it had steady links to both others. But a path that is too slow to count as a link can still show a contradiction. That standby followed nobody, and grew until the masters were too wide.

**The fix.** A reference takes another to be torn only if that one is less sure than itself by over 1 ms. And one steady link is enough to say so, since the other may be to the host that is at fault.
Both change only whom a reference backs, which `models/time.pml` leaves free. `models/ranking.pml` has no wrong clocks. Neither model is changed.

**What else was tried.** To go by the standby's own word alone mended the first cause, and left a wrong active reference in the lead in 9 runs of 600.
To let a wide standby follow in spite of an objection helped in no run.

**The cost.** With such a drift the lead may go to a reference that has one steady link, and come back 3 s later.

**The tests** are `a_drift_that_stays_at_the_edge_does_not_keep_the_lead_moving` and `a_standby_that_is_torn_leads_although_one_of_its_links_is_slow`, in `sim/src/timekeeping/links.rs`.
