# An import of wide rows never ended

**Who found it.** An independent test of the commands.

**How it showed.** Of 4,500 rows with 900 legs each, hundreds failed on every run, also when all were paid.

**The cause.** It kept 4,096 rows under way whatever their legs. Nodes limit wide transfers by their legs, so those rows waited past their deadlines.

**The fix.** It keeps 12,288 legs under way.

**The cost.** None was measured. Ordinary rows have at least as much room as before.

**The test** is `few_wide_rows_are_under_way_at_once` in `cli/src/ledger/import/order.rs`.
