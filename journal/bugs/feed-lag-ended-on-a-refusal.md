# The consumer that measures the feed ended on a refusal

**Found by** the run at full size, which then had no figure for the feed.

**Cause.** Six groups stopped for 20 s. The client's feed tries until its deadline of 10 s, and then returns the refusal. The example `feed_lag` took any error as fatal.

**Fix.** It calls again. The client was right: its next call goes on from the same place, but no test had shown that.

**Test.** `a_feed_that_was_refused_for_longer_than_its_deadline_goes_on_with_no_gap_or_repeat` checks the client. The example has none.
