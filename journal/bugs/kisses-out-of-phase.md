# Kisses for the rate stopped all clocks

**Who found it.** An independent test under stock servers.

**How it showed.** Each of five servers sent one RATE kiss, at different moments. From 45 s later all nodes refused, while all servers answered.

**The cause.** Each was then asked every 8 s from its own kiss. A sample lasts 0.8 s, so there were never three at once.

**The fix.** A limited server is not asked in a round in which too few are due for an agreement, so they fall into step. Keeping samples for longer would have kept each lie for longer too.

**The first fix was wrong.** It asked them as slots of the counter began. An independent test found that the first request could then wait 2.25 gaps, which outlasts the holdover after a kiss for 32 s.
It also put machines out of step with each other that had been kissed together.

**The cost.** A server that was kissed first waits for the others once.

**Across regions they still did not join after a step.** Two clocks bore each other out only if both had heard their servers within 300 ms, and those moments never met.
An answer now also counts once a whole holdover has passed, since a clock that still has a reading must have heard its servers.

That wait was about a minute. They now [join with a doubt](small-step-paused-for-seven-seconds.md) at their next poll, and the holdover only ends the doubt. The tests of both are in `sim/tests/clocks/rate_limits.rs`.

**The tests** are the two `servers_that_limit_the_rate…` in `clock/tests/clock/stock_servers.rs`.
