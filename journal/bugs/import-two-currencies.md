# `import` paid a row in another currency than its column named

**Who found it.** An independent test of the clients, as a lead.

**How it showed.** A row with the currency `EUR` and the legs `3:-5:USD 4:5:USD` was confirmed in dollars.

**The cause.** The column only filled in for legs that named no currency, as the flag of `transfer` does. Nothing said so of the column.

**The fix.** Such a row is malformed, so nothing is sent and its line is named. JSON Lines has no currency on a leg.

**The cost.** A row with several currencies must name each leg's, and leave the column empty. That is the same transfer, so a mended file pays nothing twice.

**The test** is `nothing_is_sent_if_a_leg_contradicts_its_rows_currency` in `cli/tests/cluster/import.rs`.
