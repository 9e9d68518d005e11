# A kill soon after a pause costs more than promised

**This is open.**

**How it shows.** A node is paused for a second, and killed 2 to 4.5 s after it has gone on. Transfers wait for up to 770 ms, where 250 are promised. None is lost.

**The cause**, by reading. Its groups are being handed back to it just then. One that is handed to it after its death serves nobody for 500 ms (`replica/handover.rs`), and those that it leads again give it 110 ms more patience for its earlier stall.

**The test** is `known_bug_a_node_that_is_killed_soon_after_a_pause_costs_a_quarter_of_a_second` in `crates/sim/tests/long_waits.rs`. It tries the kill at eleven moments.
