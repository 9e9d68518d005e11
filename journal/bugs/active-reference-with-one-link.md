# An active reference with one good link stopped all payments

## How it showed
In the simulator the active reference's host could reach one other reference's host, and nothing else. After about 11 s every node refused, for as long as that lasted.
The same happened when its disk was dead and its path to one standby was slow, and when a reference kept starting with no file.

## The cause
One backer keeps a reference active, and an active one ranked above all others. But masters need two references. If they cannot use the active one they need both standbys,
and the standby that could not hear it grew too unsure to serve. The reference that kept starting was at the head of the queue each time, and took the pledges from a pair that was forming.

## The fix
A link is *steady* once both ends have had a second of quick answers on it with no long gap. Among the references that have a time to lead from, the one with the most steady links ranks first,
whether or not another is active. Each states its own count, so that all rank alike. One whose disk has kept it from leading states none.
An active reference is replaced only after 3 s of ranking lower, so a short pause moves no lead. Whom a reference backs cannot make two pairs, so `models/time.pml` is unchanged. `models/ranking.pml` shows that the lead comes to rest, and where.

## What it costs
A reference's answer has two new fields. A cut or poor link between the active reference and a standby now causes one takeover, where it caused none.

## The tests
In `sim/src/timekeeping/links.rs`: `an_active_reference_that_reaches_only_one_other_host_is_replaced`, `an_active_reference_with_a_dead_disk_and_one_slow_path_is_replaced`
and `a_reference_that_keeps_starting_anew_is_passed_over`. Two more there guard the fix itself, and `a_host_whose_links_keep_changing_stops_no_node` attacks it at random.

## The same host may also drift
It drifted just slowly enough for its one standby to follow. The two standbys then contradicted each other, the masters heard only those two, and nodes refused until the link was back. No timestamp was wrong.

A standby now stops following once the middle of the active reference's interval has left the other standby's, while its own still meets that one. It widens instead, which is always sound, and the two pair up.
The cost is that a standby which drifts can widen the other for a while. `an_unseen_drift_behind_a_cut_link_stops_no_node` plays it at four rates in both directions.
