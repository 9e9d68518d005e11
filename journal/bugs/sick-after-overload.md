# The last node to recover from an overload fell sick

**How it showed.** All 66 nodes of a simulated cluster were starved of CPU for 14 s. Seconds after that had ended, a healthy node called itself sick and handed a group on.
No answer was wrong. `a_starved_cluster_carries_what_it_can_and_is_quick_again_at_once` in `crates/sim/tests/overload.rs` showed it as soon as the frames changed.

**The cause.** A lane is sick if it is far later than its peers, and it remembers its links' stalls for five seconds. The last to recover still remembered stalls when its peers had forgotten theirs.

**The fix.** A stall does not count if the lane's peers were late at the same time (`shared` in `crates/engine/src/lane/health.rs`). It costs nothing that we could measure.

**The test** is the one above, unchanged. Without the fix it counts 67 tenures for 66 groups.
