# Groups all left for one peer, and all came back at once

**Who found it.** A run on 18 machines at 1,200,000/s, through the loss and return of a region.

**How it showed.** Survivors led from 0 to 18 groups. When the region returned, 21 groups were handed back in one second, and 41,000 requests were missed.

**The cause.** A sick node ordered its peers by their distance in microseconds, so one got everything. Handbacks were spread over 2.5 s from when a node had caught up, and not at all after a probation.

**The fix.** Peers within 10 ms of the best share the groups in the order of an election, in which a sick node now goes last.
Under a heavy load each group has a turn of 300 ms to come back from another region, in a cycle of 12 s of true time. After a probation the cycle is 2.5 s.

**A wrong guess.** At first only the distance and a peer's own word counted. In one seed of `a_few_starved_payers_do_not_block_the_merchants_reads`, a starved leader then chose a starved peer whose word was still on its way,
and 31% of the reads were served. A peer whose round trips are much later than the other's is now passed over, and that seed serves 55%.

**What it costs.** A region's groups stay abroad for up to 10 s longer, and their transfers take a round trip more meanwhile.

**The tests** are in `crates/sim/tests/nodes/sick_node/returning.rs`.
