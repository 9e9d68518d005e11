# No search asked a stand-in that was the only voter

**How it showed.** In the simulator, S stood in for C, and A and B were written off, which left S alone. A and B then came back from backups made before S was added, and C came back too. The file wanted just those three, so they asked nobody and served.

**The cause.** A search asked only nodes that the file had wanted, because stand-ins are a minority of the voters. A write-off breaks that. `stand_in.pml` also finds a way without one: the only voter that knows of a move, and has a good disk, is a stand-in.

**The fix.** A search asks the spares too, and takes place whenever most of the voters have restarted, even if they are just the wanted nodes.

**What it costs.** After a power cut a group waits for its spares as for its voters: two more nodes in each of its regions. If one is gone and not yet drained or replaced, that takes `meridian release`.

A write-off can also hand a group to a removed replica on a node that is no longer listed, if every voter is lost. That has [its own page](survivor-on-a-retired-node.md).

**The test** is `a_start_waits_for_a_spare_that_may_be_the_only_voter` in `crates/sim/tests/membership/searches.rs`. `stand_in.pml` fails with `SEARCH_SKIPS_SPARES`.
