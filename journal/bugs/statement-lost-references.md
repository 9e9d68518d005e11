# A statement dropped the reference of a transfer that its payee had lost

**Who found it.** An independent test of [the fix for lost legs](lost-legs.md), which caused it.

**How it showed.** After a write-off of the payee's group, the payer's line had no reference, though the journal still had it.

**The cause.** A statement gets its references by lookups, and such a lookup now says only "half applied".

**The fix.** On that answer, the statement reads the transfer's row in its owner's journal.

**The test.** `a_statement_keeps_the_reference_of_a_transfer_that_only_its_payee_has_lost`.

**The cost.** One more read for each half-applied line.
