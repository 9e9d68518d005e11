# After a cut, probes pass over the one replica that leads

**It is open,** and came with the clock that never steps.

**How it shows.** One region of three is cut off for 3 s, among 48 nodes. As its groups return to it, a few requests wait for up to 1.8 s at their node.
For a starved client the longest wait was 1.22 to 1.38 s in 12 seeds under the earlier clock, and is 1.3 to 2.1 s in 6 seeds now. In one, a request misses its deadline.

**The cause,** from a trace of that seed. Node 18 was cut off while node 7 took over group 6, so it missed the announcement. Once it leads again it needs that group, and asks who leads it.
It asks nodes 5 and 6, and not 7, and only a leader answers. So its transfers are sent back until group 6 returns to node 6, which announces itself 1.4 s later.

The first six probes spare a replica that seems late (`links/src/routes.rs`). We infer, and have not confirmed, that node 7 seems so by a round trip that was measured across the cut, and that the earlier clock's questions to all nodes soon corrected that.

**Wrong guesses.** A longer wait for the old leader's lease, and a smaller window of admission under a wider cover. The handover takes 0.2 s, and the refusals as `SlowLeader` only follow from the stall.

**What might mend it.** A follower could name its leader, or a link could forget its round trips after a long silence. Neither was tried, since both bear on every story of a sick node.

**The test** is `known_bug_a_starved_client_recovers_from_the_loss_of_its_region`.
