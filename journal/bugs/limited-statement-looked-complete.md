# A statement that its limit cut short looked complete

**Who found it.** A tester.

**How it showed.** Over HTTP and gRPC, a poller with `limit=2` that went on from each answer's timestamp got 2 of 5 lines.

**The cause.** The last part had the end of the whole period. An earlier fix was only in the command.

**The fix.** The node reads one line more. If there is one, it sets `end.more`, and an oldest-first answer ends just below that line. A flag alone would not have helped pollers that do not know it.
Lines can share a timestamp, so a poller that goes by timestamps may get some twice. Cursors give each once.

**The tests.** `a_statement_that_its_limit_cuts_short_says_so_and_no_way_of_going_on_skips_a_line`.

**The cost.** One more line is read. A program that passed such an answer's timestamp as the next page's `until` must take it from `Now` instead.
