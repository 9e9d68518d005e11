# A write-off during an audit cut a minute off the backup

**Found by** an independent test of the backup.

**How it showed.** `backup --follow` ended the old series 61 s early. A restore then lacked a transfer that `verify` had passed.

**The cause.** The minute's audit was answered by the new history. The writer took the difference for a fault in its series, and wrote an `.end` at the audit before.

**The fix.** The writer asks the feed whether the cluster has reported a loss. If it has, the series holds one history, and keeps all its times.
Otherwise it writes the `.end`, and later times of that series are refused, where 0.3.0 gave the next series in their place. `--series` restores either.

**The first fix was wrong.** It ignored every `.end`. An independent test then put one group back during a call of the feed, and restored a ledger in which the same money was spent twice.
The test that had shown this had been changed to pass, and `history_lost_with_no_sign_ends_the_series_at_the_next_audit` looks at that instant again.

**The cost.** A minute that 0.3.0 cut off needs `--series`. Until the next audit, a series in which a group went back unnoticed still restores both histories. See [what is left](../exact-restores.md#what-is-left).

**The test** is `a_write_off_during_the_minutes_audit_does_not_shorten_the_old_series`.
