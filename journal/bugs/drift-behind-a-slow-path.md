# A drift behind a slow path made nodes refuse

**How it showed.** In the simulator one reference's host had three faults at once. Its counter ran 400 to 1,000 ppm off, its path to one other reference took 3 to 8 ms one way, and it was cut off from the masters' other hosts.
After 10 s or more, nodes on other hosts refused, for up to 9 s at a time. No timestamp was wrong. Of 400 such runs with random drifts and delays, 38 ended so. The host could be the active one or a standby.

**The cause.** The third reference saw the two contradict each other, followed neither, and grew ever less sure. The masters needed it, so they grew too wide as well.
It is right whichever of the two is wrong, so it should lead, and the two gave way to it once they saw their contradiction. But their samples of each other were as wide as the delay, which hid it for longer than the third could serve.

**The fix.** The third says that it is *torn*, and the other two give way on its word (`is_contested` in `clock/src/reference/pledging.rs`). It says so only while it has a steady link, and is heeded only while it has a time to lead from.
That changes whom a reference backs, and no rule by which an interval narrows. `models/time.pml` allows any such choice, and `models/ranking.pml` has no wrong clocks, so both are unchanged. One of 2,400 runs still stopped nodes, [for another reason](drift-that-keeps-the-lead-moving.md).

**What else was tried.** The third took the span of the other two for its own interval. That is sound, but it let the intervals grow to 14 ms before the lead moved, and 2 runs of 800 still stopped nodes.

**The cost.** A reference's answer has one more field, so references of the two versions do not understand each other. Such a drift now causes a takeover sooner.

**The tests** are `a_drift_behind_a_slow_path_stops_no_node` and `nor_does_a_standbys_drift_behind_a_slow_path`, in `sim/src/timekeeping/links.rs`.
