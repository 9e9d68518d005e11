# `import` from a pipe paid nobody, and exited with 0

**Who found it.** An outside check of 0.5.0.

**How it showed.** Piped rows with a `@NAME` gave "0 rows". A named pipe hung.

**The cause.** It read its input again after looking up the names.

**The fix.** It reads once, and parses that text again.

**The tests.** In `checkers/integrations/test_finance.py`: `test_rows_that_name_wallets_are_imported_from_a_pipe`.

**The cost.** None.
