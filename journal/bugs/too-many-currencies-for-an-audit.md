# With 50,000 currencies, no audit or backup worked

**Found by** an independent test of the API's limits.

**How it showed.** `audit` and `backup` failed for good, on a message of over 4 MiB.

**The cause.** All totals went in the last part. That fitted when a code had three letters.

**The fix.** Totals that do not fit go in parts before it, and all four clients gather them. They count as rows, so an older client still fails, and never shows only some.

**The cost.** None. By reading, a connection's limit on memory still refuses an audit of over 600,000 currencies.

**The test** is `an_audit_has_every_currency_although_they_do_not_fit_in_one_message`.
