# After a cut, probes pass over the one replica that leads

It came with the clock that never steps.

**How it shows.** One region of three is cut off for 3 s, among 48 nodes. As its groups return to it, a few requests wait for up to 1.8 s at their node.
For a starved client the longest wait was 1.22 to 1.38 s in 12 seeds under the earlier clock, and is 1.3 to 2.1 s in 6 seeds now. In one, a request misses its deadline.

**The cause,** from a trace of that seed. Node 18 was cut off while node 7 took over group 6, so it missed the announcement. Once it leads again it needs that group, and asks who leads it.
It asks nodes 5 and 6, and not 7, and only a leader answers. So its transfers are sent back until group 6 returns to node 6, which announces itself 1.4 s later.

The first six probes spare a replica that seems late (`links/src/routes.rs`). We infer, and have not confirmed, that node 7 seems so by a round trip that was measured across the cut, and that the earlier clock's questions to all nodes soon corrected that.

**Wrong guesses.** A longer wait for the old leader's lease, and a smaller window of admission under a wider cover. The handover takes 0.2 s, and the refusals as `SlowLeader` only follow from the stall.

**The fix.** A lane whose probe passes over a replica, and that has lately lost frames on that link, asks the others whether they follow that one, in a later term than the last announcement that it had. If one does, the lane probes the named node, however late it seems.
So a late replica is still spared unless it really leads, and a search that spares nobody sends nothing new. The longest wait as the groups return is again 1.29 to 1.38 s, in 4 seeds, and none misses its deadline.

At first it asked whether or not frames had been lost. One seed of `a_few_starved_payers_do_not_block_the_merchants_reads` then served 43% of its reads, where 45% is the limit.
An announcement can only be missed if a frame is lost, so a node that is merely starved now draws no such questions.

We did not make links forget their round trips after a silence. In a large cluster most links are silent most of the time, and every lane would then probe a starved node.

**The test** is `a_starved_client_recovers_from_the_loss_of_its_region`.
