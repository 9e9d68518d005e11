# One pause made a distant node sick

**How it showed.** With regions 600 ms apart, a node was paused once. Its group came back to it 18 s after it woke, where 4 would do.
`leaders_are_elected_and_handed_over_when_a_round_trip_outlasts_the_timeouts` in `crates/sim/tests/overload.rs` allows 19, and so ended in the middle of the handover.

**The cause.** A lane that wakes echoes the old frames that lay in its sockets, until new ones come. Its peers see long round trips for that time, and their word of it takes as long again.
One pause should count for nothing, and so lateness had to last for three quarters of a second. On such links the news of one pause lasts for longer, so the node found itself sick and served a probation of 10 s.

**The fix.** Lateness must last longer by two of the link's usual round trips, in whole windows of 250 ms (`late_windows` in `lane/health.rs`). Nothing changes for round trips under 125 ms.

**What it costs.** A lane that really is late on longer links is found sick that much later.

**The test** is unchanged. With twelve seeds the node leads again within 8 s of waking.
