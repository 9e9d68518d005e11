# Readers of an exported CSV changed its text

**Who found it.** An outside check of 0.5.0.

**How it showed.** If the first reference came after 20,480 rows, DuckDB kept its quotes or failed. A spreadsheet rounds a reference that is a number of over 15 digits.

**The cause.** DuckDB guesses the quoting from the first rows, which had no quote. Only wallets were marked as text.

**The fix.** The header quotes the names of the three columns of text. A reference that is such a number gets an apostrophe, as a wallet does.
`change` does not: a spreadsheet's sum would silently leave out the largest amounts, which is worse than rounding their 16th digit.

**The tests.** In `checkers/integrations/test_finance.py`: `test_text_that_first_comes_after…`, and the unit test in `csv.rs`.

**The cost.** Programs that read the CSV must strip that apostrophe, or read Parquet.
