# `import` rewrote references, and named the wrong lines

**Who found it.** An independent test of the commands.

**How it showed.** A CRLF in a quoted reference was stored as LF, so the same transfer from another client was a conflict. A row after blank lines was reported too early, and every row of a file with CR line ends as line 1.

**The cause.** The CSV library counts only LF, and dates a record from before any blank lines. The import replaced every CRLF in the file to help it.

**The fix.** The text is left alone, and lines are counted in each record as written. JSON Lines may end in CR too.

**The cost.** A row with such a reference that 0.3.0 has imported is a conflict when the file is imported again.

**The test** is `a_reference_is_kept_as_written`, with `lines_are_counted_however_they_end`, in `cli/src/ledger/import/rows.rs`.
