# One lane of a node that lost packets stayed well, and got its group back

**How it showed.** A node of three lanes lost 2% of its packets. The p99 fell back to 14 ms, and six seconds after the fault rose again, to 53 and then 164.
`nor_does_one_whose_stalls_are_spread_over_its_links` in `crates/sim/tests/sick_node.rs` failed by that. It is rare: sixteen seeds of the next commit passed.

**The cause.** Each lane [judges itself](../health.md). An early stall cost one lane its only lead, by an election. It was then catching up, which excuses all the stalls so far, and as a follower it saw few more.
The other two lanes fell sick, but the group's new leader heard only the one that seemed well, and handed the group back. That lane fell sick five seconds after the others.

**The fix.** A node's lanes share its connections. A lane that is sick and whose links stall pings the others in each window, and so tells them. Catching up then excuses nothing in them, and one occasion of stalls
is enough, as for a lane that is sick already (`consult_siblings` in `lane/health.rs`). Each still needs stalls of its own, so a lane that is late only by its load does not make the rest sick.

**What it costs.** Four pings a second to each other lane of the node, while the stalls last.

**The test** that showed it is unchanged. `lanes_that_share_stalling_connections_fall_sick_together` measures how long after the first lane the last falls sick.
