# The simulation of 600 nodes did not end

**How it showed.** `meridian sim --large` once took 95 s. It was now stopped after 29 minutes and 15 GB.

**The cause** was in the simulated clients, and is older than `a56edbc`. They look up three transfers in ten at every node, to see that none denies them. Among 600 nodes that is 21 million calls a second beside the load of 240,000.
Smaller runs ended, but their figures under load were mostly of those lookups.

**The fix.** A large run looks up 200 transfers everywhere, after its crash, and none while it measures. It takes about 5 minutes and 4 GB on a busy machine.

| each second, mean (busiest) node | frames | bytes | syncs |
|---|---|---|---|
| idle | 77 (93) | 19,839 (21,703) | 0 |
| loaded | 4,950 (6,202) | 853,626 (1,062,788) | 2,325 (2,697) |

p99 is 61.7 ms within a region and 62.0 ms across two, and a crash costs 955 ms.
The first start takes under 3 s, in which a node greets every other, takes its census once, and sends at most 7,100 frames a second on average. The restart of one node adds next to nothing.

**The test** is `a_transfer_costs_no_more_frames_in_a_larger_cluster` in `sim/tests/seeds.rs`.
