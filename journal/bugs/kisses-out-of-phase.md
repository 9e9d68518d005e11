# Kisses for the rate stopped all clocks

**Who found it.** An independent test under stock servers.

**How it showed.** Each of five servers sent one RATE kiss, at different moments. From 45 s later all nodes refused, while all servers answered.

**The cause.** Each was then asked every 8 s from its own kiss. A sample lasts 0.8 s, so there were never three at once.

**The fix.** A limited server is asked as a slot of the counter begins, and the slots of all gaps line up. Keeping samples for longer would have kept each lie for longer too.

**The cost.** Requests are a quarter further apart than the server asks. The test of the doubling has the new moments.

**The test** is `servers_that_limit_the_rate_from_different_moments_are_asked_together` in `clock/tests/clock/stock_servers.rs`.
