# A delayed answer passed for a fresh one

**How it showed.** In the simulator, three hosts were restored with their old cluster files. The real group gave one of them the newest file after a second, which should have held all three.
But an answer that this host had sent before was 2 s on its way. The other two took it for the second answer that they needed, and formed a second group.

**The cause.** The [2 s between a node's two answers](old-files-search.md) were measured by when they arrived.

**The fix.** Once the 2 s are over, the start begins a new round of polls, and only an answer in that round counts.

**What it costs.** A start after a power cut takes a few more polls, which are 50 ms apart.

**The test** is `a_delayed_answer_does_not_show_that_a_host_has_listened_for_a_newer_file` in `crates/sim/tests/membership/ghosts.rs`.
