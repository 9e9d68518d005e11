# A write-off during an audit cut a minute off the backup

**Found by** an independent test of the backup.

**How it showed.** `backup --follow` ended the old series 61 s early. A restore then lacked a transfer that `verify` had passed.

**The cause.** The minute's audit was answered by the new history. The writer took the difference for a fault in its series, and wrote an `.end` at the audit before.

**The fix.** Nothing shortens a series. An `.end` only says that no writer goes on with it, so backups that 0.3.0 cut short have their minute back.

**The cost.** If a group goes back unnoticed, times up to the next audit restore all that callers were told, in either history. See [what is left](../exact-restores.md#what-is-left).

**The test** is `a_write_off_during_the_minutes_audit_does_not_shorten_the_old_series`.
