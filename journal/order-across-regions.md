# Order across regions, with masters that slew

**Status: replaced by [waiting for far clocks](waiting-for-far-clocks.md).**

**The problem.** Two regions share no master, so [intersecting quorums](masters-that-slew.md) do not order their timestamps. A step may reach one region long after another.

Both ways were built, and timed in the simulator on nine nodes in three regions 60 ms apart. Each figure is the median and the p99 of 200 requests from a lone caller, with counters that drift by up to 200 ppm.

| design | `Now` | leased read | transfer between regions |
|---|---|---|---|
| **The cover,** and masters that agree on a step before any region absorbs it | 7.2, 7.5 ms | 7.2, 7.5 ms | 61.7, 61.9 ms |
| **A quorum of regions:** each node also polls the far masters, and orders by a majority of the regions' intervals (commit 51976106) | 62.2, 64.2 ms | 62.1, 63.5 ms | 62.1, 62.9 ms |

**The decision.** The cover. The quorum of regions trusts no source, and a transfer's own round trip hides it. But every local read would wait for a far region, and avoiding that is the point of this clock.

**What the cover gives up.** Sources that part unseen for over 5 s can misorder, as under unequal smears. And an offset waits while any master is silent, since that one may be serving with liars and would be left behind. [Late steps](late-steps.md) has what it takes to know that a step has arrived.

**Wrong guesses.**
- Masters' far samples would show whether a step has arrived. They are 60 ms wide. Offsets are exact, so the masters compare those.
- Offsets within 2 ms are the same step, and the cover hides the difference. A counter at the edge of its drift leaves the cover no reach at one end, so seeds misordered by microseconds. The tolerance is now about 1 ms, and each cover adds its share of it.
- The masters' covers make the node's own needless. When all of a region's masters are told the same small lie, which is how a step used to be imitated, only the node's own recent agreements keep order. It keeps them.
  It first dropped them whenever the masters contradicted it, so a lie of 30 ms misordered on real processes, where 0.4.0 did not. It now drops them only if they are over 40 ms off.
