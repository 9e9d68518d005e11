# A decline hid that a transfer was invalid

**How it showed.** Of 200 transfers from an empty wallet to a missing one or to another currency, 187 ended as a final decline, which used up their ids.
The owner's leader declined as soon as its own wallet was short, and never asked the other groups. A participant's decline could likewise come before another's rejection.
The simulator's oracle allowed it in so many words. It now holds a decline to the same checks of wallets and currency as a commit.

**The fix.** Before a decline the owner's leader asks each other group whether its wallets are open at the request's stamp, and hold the currency (`leader/vetting.rs`, `models/decline.pml`).
That is a fact which never changes once it is true, so any replica can say yes from memory. Only a no needs the leader and an entry. The transfer is then ruled on afresh, since money may have come.

If a participant declines while a third group has yet to vote, the attempt is aborted, the transfer vetted, and a new attempt made. That costs such a decline two more rounds. It needs three groups and a payer outside the owner's.

**Options that were not built.**

| | why not |
|---|---|
| A trial, which exists already | It logs a Begin and an Abort for each decline, and asks the leaders. One in five of `peak`'s other payees is in another region, so about 1% of transfers would take a second far trip, which is just the p99. |
| Send the Prepares although the payer is short | The payees' groups would log and claim credits that can never commit, and block their reads. |
| Record the decline, and reject it afterwards | A final outcome would change. |

**What it costs.** `sim --load peak`, in which 5% are declined, before and after this change alone:

| | median, ms | p99, ms | cores |
|---|---|---|---|
| 3 nodes, 120,000/s | 5.34 to 5.36 | 7.16 to 7.14 | 2.597 to 2.607 |
| 6 nodes, 120,000/s | 5.17 to 5.16 | 6.78 to 6.92 | 4.796 to 4.883 |
| 6 nodes, 2,000/s | 1.63 to 1.63 | 2.65 to 2.79 | 4.179 to 4.181 |
| 6 nodes in 3 regions, 2,000/s | 62.8 to 62.8 | 64.7 to 64.8 | 3.922 to 3.932 |

A decline also needs more to be up. While no replica of a payee's group answers, the transfer ends `unknown`, as a funded one does.

**The attack** was by reading, and found nothing. A wallet whose opening is under way at the stamp gets "busy", and one that is opened above the stamp a refusal. Neither uses up the id.
