# A lost hold that was voided came back, and could be captured

**Who found it.** An independent test of write-offs, on real processes.

**How it showed.** A write-off took a hold of 900 from the payer's group. The shop voided it, and that was confirmed.
Then the hold's leg came back, by a late copy of its Prepare or with a written-off disk. The payer had 900 held again, and a capture of the voided hold took it.
A final capture of another payer's share had the same hole.

**The cause.** A void [releases only what is reserved](holds-after-a-write-off.md), which was nothing, and the hold's group counted only what was released. So no group recorded that the hold had ended.

**The fix** has two parts.
- A void or final capture *forgoes* each share that is undrawn and not reserved. That step changes nothing of the wallet, and the hold's group counts it as drawing all.
  The wallet's group prepares it only if it still reserves nothing. If a second write-off takes the step, the void is half applied, and a void that the payer owns frees the money.
- A group leaves out a reservation that it would have to post late. The hold stays half applied, as it would without the late copy. That also ends holds whose groups differ about their expiry.

The step is written as a reservation of 0, which no release has made, so old entries apply as before. It is part of the plan, so a restore replays it.

| option, by reasoning | why not |
|---|---|
| Count every void as drawing all | Old entries would apply differently. |
| Release the whole share, and let the late leg cancel it | Negative reservations cancel other holds of their expiry, and break backups. |
| Decline the void | It would free none of the hold's other wallets. |

**The cost.** The step is new in format 27. The wallet's group takes part in such a void, so that waits while the group is down. A late copy no longer mends a lost hold.
`Draws` shows a forgone share as the largest amount. No model has the step.

**The tests.** Three stories in `sim/tests/commit/returning_holds.rs`, and `a_late_copy_of_a_half_applied_hold_reserves_nothing`.

**What this fix left.** A void was refused if it forwent the share of a wallet whose opening was lost, so the other payers' money stayed held. An independent test found that, on real processes.
And a void that released a part of a share left the rest to be captured after another write-off. [Recording the end](../ended-holds.md) mended both.
