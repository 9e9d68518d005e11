# A ring across regions costs more than promised

**This is open.**

**How it shows.** Six nodes in three regions each reach only two others, in a ring. Transfers wait once for up to 1.34 s, where 1.18 are promised. None is lost.

**The cause** is the time that it takes to notice each cut and to find a way round, over several links between regions. [A design that met the promise](failover.md#a-design-that-is-built-and-not-kept) was not kept.

**The test** is `known_bug_nor_a_ring_in_which_every_link_crosses_between_regions` in `crates/sim/tests/cut_links.rs`.
