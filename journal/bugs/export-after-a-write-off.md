# An export listed legs that were never posted

**Who found it.** An outside check of 0.5.0, by reading.

**How it showed.** After a write-off, its rows did not add up to the balances: it had legs that wallets had lost, and lacked those whose record the owner's group had lost.

**The cause.** It read only the feed.

**The fix.** If the feed reports a loss below the period's end, the export first compares the period's journal with its postings. It leaves out what was not posted, adds the rest as `half_applied`, and says so.

**The tests.** In `crates/cli/tests/cluster/half_applied.rs`: `an_audit_names_each_half_applied_transfer…` and `a_resend_or_lookup_after_a_write_off…`.

**The cost.** In a cluster that has had a write-off, an export reads its period three times.
