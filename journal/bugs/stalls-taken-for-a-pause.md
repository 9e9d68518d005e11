# Two links that stalled together hid a node that lost packets

**How it showed.** A node of three lanes lost 2% of its packets, and payments were slow for six seconds, where five are allowed.
`a_node_whose_links_stall_in_turn_costs_little_after_five_seconds` in `crates/sim/tests/nodes/sick_node.rs` failed by that, once transfers went in sections.

**The cause.** A lane needed stalls on two occasions, whichever one peer was left out. Its link to one peer stalled three times, and those to two others once, at the same moment.
That passed for one bad peer and one pause, although frames tell of pauses and no end had told of one. So the lane waited another 2.5 s, for the next stall of another link.

**The fix.** If the links to three peers have had stalls that no pause explains, the occasions of all links count together (`Stalls::lateness` in `crates/links/src/health.rs`).
With the fault in second 2, the last slow second of seeds 1, 4, 5, 6 and 12 was 7, 6, 3, 5 and 5. It is now 4, 5, 3, 5 and 4. The limit is 6.

**What it costs.** A node with one bad link, whose other links stand still once within five seconds, now hands over its groups for a probation.

**What is left.** Stalls come by chance, so a node that loses few packets can still be found late.

**The test** that showed it is unchanged. `stalls_to_three_peers_count_unless_a_pause_or_one_occasion_explains_them` has the rule.
