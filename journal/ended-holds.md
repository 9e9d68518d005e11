# A hold's end is recorded

**The problem.** A hold counted as settled once its draws added up to its debits. After a write-off the groups' counts differ, so a void drew something else than the rest, and each patch bent the sum to fit.
Two faults were suspected from reading, one had been seen once, and one was known. Each was first reproduced in the simulator, on the rules of 0.4.0.

| what happened | write-offs | test |
|---|---|---|
| A void released the 400 that were reserved, of 1,000 undrawn. The payer's group lost the void, and the voided hold was captured. | 2 | `the_rest_of_an_ended_hold_is_not_captured` |
| Two histories each forwent the payer's share, as the largest amount. With a capture of 5 the sum wrapped to 3, and the hold was open again. | 3 | `two_voids_that_forgo_one_share_leave_the_hold_ended` |
| The payer's group lost a capture of 3. The payer's own void was confirmed, and left 3 held. | 1 | `a_hold_that_ends_leaves_nothing_held_of_a_capture_that_the_payers_group_has_lost` |
| A void forwent the share of a wallet whose opening was lost, and was refused. | 1 | `a_hold_on_a_wallet_whose_opening_was_lost_can_be_voided` |

The third had been put down to two write-offs. It takes one, and no luck.

## The design

1. A void or final capture adds the tally `Ended` in the hold's group. It lies next to the hold's draws, so the same read finds it. A forgone share now draws nothing.
2. The end is a bit in the draw's amount for the hold's owner. So notes, listings, lost draws and backups carry it with no new row or format. The API shows it as `ends_hold`.
3. A wallet's group prepares an end only if it releases exactly what that group reserves. Otherwise it reports the amount, as it already did when it had too little. It also says if it lacks the wallet, and the plan then leaves that out.

`models/ended.pml` finds the first three faults under the old rules. It also showed that "exactly" is not enough beside an undecided capture: if that one is aborted, and the group has lost one of the same size, the end leaves it held.
So a group that has ever lost history waits for undecided draws on a hold before it prepares the end. Other groups do not wait.

## Old entries

A replica that was down replays old entries with the new code, and tallies are in the digests that replicas compare. So an old void must still write no end, and an old forgone share the largest amount.

| option | what became of it |
|---|---|
| **A record in the log, before a group's first new Prepare** | Chosen. [The repairs](repairs-of-old-data.md) needed it anyway. The end follows from the operation's kind, so a restore gives old voids their ends too. |
| A flag in the plan | Plans are in the API, the feed and every backup. A restore of an old backup would keep the old faults. |
| Leave the tally out of the digests | Replicas that were upgraded at different entries would then differ unseen, and decline differently. |
| Write the end only when the sums would not show it | It saves a row for nearly every hold. But whether the sums show it depends on what a later write-off takes. |
| Drop the forgoing step, now that the end is recorded | If the reservation came back, the void would stay "confirmed" with money held. The step is what gets it marked as half applied. |

Fingerprints have balances, held money and terms, and none of those changes. The sums still settle a hold that old entries ended, or that captures with `--keep` have used up.

**The cost** is one tally for each hold that ends. [The notes](bugs/captures-lost-in-turn.md) cost more, and the two were measured together.

## What is left
A hold that 0.4.0 ended has no such tally. [The recount](repairs-of-old-data.md#draws-that-no-group-noted) finds its end in other ways.
An end involves only the wallets that the hold's group takes to be undrawn, and its owner. A payer whose whole share went in a capture that its group lost must still void the hold itself.
