# The lost end of a hold was counted wrongly, in two ways

**Who found them.** A tester of write-offs and restores.

| how it showed | cause | fix |
|---|---|---|
| A shop's group lost a void, and learned of it again from the payer's. A lookup then called the hold `captured`. | The end travels as a draw of 0 on the hold's owner, and any draw on a payee passed for a payment. | A draw of 0 is not counted. |
| A write-off lost a hold whose final capture survived elsewhere. The hold was sent again. After a restore the new hold was `voided`, and its money stayed held. | The restore kept lost draws with their dates, but wrote the end as a tally, which has none. | The end is a lost draw too. |

**The tests** are in `crates/cli/tests/cluster/lost_ends.rs`.

## A lost replacement passed for a void
A lost draw did not say what had ended the hold. Now the note of a replacement marks the end on a second wallet, where a void or capture marks it only on the owner. So it travels through lists, checkpoints and backups with no new record.
The new hold's id is that of the owner's half-applied mark with the same timestamp, and is left out if there are several. A replacement that 0.5.0 noted has no such sign, and nothing is left to tell it by.
The test is `a_hold_whose_replacement_was_lost…`. It costs at most one more row in each note of a replacement.
