# A drift behind a slow path makes nodes refuse

This is open.

**How it shows.** In the simulator the active reference's host has three faults at once. Its counter runs 450 to 900 ppm fast, its answers take 4 to 6 ms to reach one standby, and it is cut off from the masters' other hosts.
After 10 s or more, nodes on other hosts refuse, for up to 9 s at a time. No timestamp is wrong. Of about 300 such runs with random drifts and delays, 10 ended so. Before [standbys ceased to wait for each other](standbys-that-waited-for-each-other.md) it was 34.

**The cause.** The slow standby's samples are 6 ms wide, so they still meet its own interval after the active reference has left that. It cannot help to outvote it.
The other standby sees the two contradict each other, follows neither, and grows ever less sure. The masters hear only the standbys, so they grow too wide as well.

**What was tried.** A standby took its link for unsteady once the active reference's time missed its own interval, so that the lead would move. That did not help, since the slow standby never sees it miss.

**The test** is `known_bug_a_drift_behind_a_slow_path_stops_no_node`, in `sim/src/timekeeping/links.rs`.
