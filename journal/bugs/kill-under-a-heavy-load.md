# A kill under a heavy load costs over 250 ms (open)

**Who found it.** A benchmark on real processes, where transfers waited up to 291 ms.

**How it shows.** The simulator has it too: `meridian sim --load peak --nodes 3 --lanes 3 --cores 6 --seconds 1.2 --warmup 0.7 --sick 0,1,3,process=killed --rate R`.
The longest wait is 199 ms at 120,000 a second, 229 at 250,000, 249 at 350,000 and 259 at 400,000.

**The cause.** [The failover](../failover.md) takes a fixed time, and its backlog grows with the load. We printed every request that took over 225 ms at 400,000 a second.
The slowest had been sent once, to a node that survived, and had waited there. So the client's retries are not the cause. The survivors were full, and refused some others.

**What was tried.** A front sends a new leader what has waited for it in portions of 1,024 for each 10 ms. Larger ones made the test's own seed pass, and that was chance. These are the longest waits of four seeds:

| portion | killed | paused |
|---|---|---|
| 1,024 | 288, 254, 303, 261 | 307, 277, 291, 284 |
| 4,096 | 293, 257, 294, 280 | 311, 279, 297, 272 |
| 16,384 | 300, 253, 277, 262 | 311, 279, 297, 272 |

Wider windows of admission after a failover were not tried. A shorter silence or lease would bring needless elections on a busy host.

**With sections** the top rate is higher, and real nodes at 600,000 a second wait for 311 to 355 ms after a kill, and up to 393 after a pause. [A later entry](../new-leaders.md) has what was built and tried for that.

**The test** is `known_bug_a_kill_under_a_heavy_load_costs_over_a_quarter_of_a_second`, in `crates/sim/tests/nodes/failover.rs`.
