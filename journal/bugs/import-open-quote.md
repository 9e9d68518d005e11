# An unclosed quote swallowed the later rows of an import

**Who found it.** An independent test of the commands.

**How it showed.** One payment of four was made, with the other three rows as its reference, and `import` exited with 0.

**The cause.** The CSV library never fails on quoting. It ends an open cell at the next quote, or at the end of the file.

**The fix.** Each record is compared with its text as written, and refused unless that is quoted as RFC 4180 says. Two stray quotes, such as ditto marks, make a valid cell. So a record is also refused if two of its lines each have as many cells as the header.
The first version wanted both lines to be valid rows, and an independent test found three files that slipped past that.

**The cost.** A cell such as `"Rent" for May` is refused, where its quotes were dropped. So is a reference with a line break and then as many separators as a row has, which JSON Lines takes.

**The test** is `a_stray_quote_swallows_no_row` in `cli/src/ledger/import/rows.rs`.
