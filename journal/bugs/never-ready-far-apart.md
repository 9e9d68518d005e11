# Three nodes that were far apart never became ready

**Who found it.** A test of long round trips, on real processes.

**How it showed.** With three nodes 480 ms apart, `up` had not returned after 100 s. `/readyz` came and went, and `status` said that no shard could commit.

**The cause.** The health check asks its own node for a timestamp, and gave that 500 ms. With one node in each region it takes a round trip and a little more. A node that missed the limit also called all its groups stalled. The groups themselves were well.

**The fix.** The check waits two measured round trips longer, up to 1.4 s. That wait no longer counts towards the age of the lanes' reports.
`up` now returns after 20 s at 480 ms, and after 22 s at 900 ms. In each case 300 probes of 300 were then ready. About 18 s of that start is [the clocks' stated wait](../../docs/promises-in-detail.md) on such links.

**The test** is `three_nodes_that_are_far_apart_become_ready`.

**The cost.** Across regions, a node without a witness takes that much longer to say so.
