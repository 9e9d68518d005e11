# `import` said that a paid row had moved no money

**Who found it.** An independent test of the commands.

**How it showed.** Two rows had one id. The first was invalid, and the second paid, but was counted as a repeat.

**The cause.** Repeats were counted by identity alone, before anything was sent.

**The fix.** Two rows that differ under one identity cannot both be paid, so the file is refused with both lines.

**The cost.** None.

**The test** is `one_id_has_one_content` in `cli/src/ledger/import/rows.rs`.
