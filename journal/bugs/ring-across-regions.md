# A ring across regions cost more than promised

**How it showed.** Six nodes in three regions each reached only two others, in a ring. Transfers waited once for up to 1.34 s, where 1.18 are promised. None was lost.

**The cause.** The routers found their ways round within about 650 ms, but the lanes were slow to use them. A lane had given its leader up for silence by then, and looked for it at gaps that doubled.
What the cut had swallowed was sent again only after 600 ms, which the long detour stretched, since it counts as lag.

**The fix.**
- A lane that has given a leader up for its silence pings it at every tick, for the first 800 ms of that silence. It takes the leader back as soon as any frame comes from it (`lane/routes.rs`).
- Lanes count their frames to each other, so the first that passes tells both ends that some were lost. Questions from before that are then sent again at once (`lane/links.rs`). This is a part of [a design that was not kept](../failover.md#a-design-that-is-built-and-not-kept).

In the simulator the longest wait fell from 1.28 s to within the promise where every link crosses between regions, and from 1.10 to 0.93 s where the two nodes of each region are neighbours.
On real processes, on a host with five times as much work as cores, that second ring cost 0.85 to 1.24 s.

**What it costs.** A frame's header has 65 bytes, and had 62. A lane with work for a dead leader sends it up to 14 more pings.
With over six nodes the pings are rarer in proportion. At the full rate, 66 nodes buried a starved one, and `a_few_starved_payers_do_not_block_the_merchants_reads` failed.

**The tests** are `nor_a_ring_in_which_every_link_crosses_between_regions` and `nor_one_in_which_the_nodes_of_each_region_are_neighbours` in `crates/sim/tests/cut_links.rs`. Only the first fails without the fix.

The second ring needed [another fix](election-across-a-healing-cut.md) to keep to its limit.
