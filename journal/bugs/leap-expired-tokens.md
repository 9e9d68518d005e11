# A leap that no node followed expired valid tokens

**Who found it.** An independent test of the clock, on real processes.

**How it showed.** The sources were a year ahead for 4 s. The nodes refused that time, but called every token with an expiry expired. That is final, so `backup --follow`, `feed` and `import` ended.

**The cause.** Expiry went by the raw clock, before the lanes had judged it.

**The fix.** The clock counts only as far as something else bears it out: the time that two machines last proved past, carried on by the counter, or the system clock.

**The cost.** A node that is cut off, and whose counter and system clock have both stood still, takes an expired token until it hears a peer. Its masters used to be enough.

**The test** is `a_leap_that_the_nodes_do_not_follow_expires_no_token` in `cli/tests/cluster/sources.rs`.
