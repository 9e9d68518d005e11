# A drift behind a slow path can keep the lead moving

This is open.

**How it shows.** In the simulator one reference's counter runs about 600 ppm faster than the other two. Its answers take 8.5 ms to reach one of them, and its host is cut off from the masters' other hosts.
All three intervals grow by about 0.2 ms a second, and after more than a minute nodes on other hosts refuse. No timestamp is wrong.
It was 1 of 2,400 runs like [these](drift-behind-a-slow-path.md), and showed before that fix too.

**The cause,** as read from that one run. The drifting reference contradicts the near one, but the slow path hides that it also contradicts the far one, and it has no masters to ask. So it is never outvoted.
The lead passes between the two sound ones about every second, as each contradiction comes and goes. Their intervals widen in each takeover, and so keep meeting the edge of the drifting one's.

No fix has been tried.

**The test** is `known_bug_a_drift_that_keeps_the_lead_moving_stops_no_node`, in `sim/src/timekeeping/links.rs`.
