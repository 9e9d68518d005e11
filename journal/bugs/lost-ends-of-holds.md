# The lost end of a hold was counted wrongly, in two ways

**Who found them.** A tester of write-offs and restores.

| how it showed | cause | fix |
|---|---|---|
| A shop's group lost a void, and learned of it again from the payer's. A lookup then called the hold `captured`. | The end travels as a draw of 0 on the hold's owner, and any draw on a payee passed for a payment. | A draw of 0 is not counted. |
| A write-off lost a hold whose final capture survived elsewhere. The hold was sent again. After a restore the new hold was `voided`, and its money stayed held. | The restore kept lost draws with their dates, but wrote the end as a tally, which has none. | The end is a lost draw too. |

**The tests** are in `crates/cli/tests/cluster/lost_ends.rs`.

**What is left.** A lost draw does not say what ended the hold. So one whose replacement was lost is called `voided`, as `known_bug_a_hold_whose_replacement…` shows. The payer's group would have to list the new hold's id with the draw.
