# After a write-off, an old decline stopped the feed

**Who found it.** A tester of [the fix for a deposed leader's decline](deposed-leaders-decline.md), on real processes. No release had it.

**How it showed.** Group 0 was written off while group 1 was down. It served balances, but its partition of the feed gave no event, even up to a time before any fault.

**The cause.** The feed waited at every decline of an earlier term with a leg in a group that had yet to list its postings, however old the decline was.

**The fix.** A loss is dated at the survivor's safe time as of its commit index, and an uncommitted decline is filed above that. So only declines above a loss's time are in doubt (`Ledger::is_overruled`). Those still wait.

**The test.** `a_decline_from_before_all_that_was_lost_does_not_wait_for_the_payees_group` failed before.

**The cost.** None.
