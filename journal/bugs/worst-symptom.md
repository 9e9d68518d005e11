# A starved node kept its leads across regions

**How it showed.** In three regions, one node shared its core with five busy loops. The p99 rose from 76 ms to between 230 and 300 ms and stayed there, where the promise allows 256.
`across_regions_it_costs_three_round_trips_at_most` in `crates/sim/tests/sick_node.rs` had passed by the luck of its seed: of eight seeds, six missed.

**The cause.** A lead leaves its region only if its node is later than a round trip to the next region, here 60 ms. The node's turns were 113 ms late and its answers 32 ms.
It took the first symptom in a fixed order, which was the answers, so it kept its groups.

**The fix.** Of those two symptoms the worse counts (`examine` in `crates/engine/src/lane/health.rs`). The groups now move within two seconds, and the p99 is then 125 ms with each of the eight seeds.

**What it costs.** The second in which they move has a p99 of about 400 ms.

**The test** is `a_starved_node_is_as_sick_as_its_worst_symptom`, in the same file as the first.
