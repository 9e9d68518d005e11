# Writes that wait for a stopped group still keep out healthy ones

Both are open. A tester of [what is set aside](../beside-a-stopped-group.md) found them on real processes, and release 0.5.0 has them too. No answer is wrong, and other tokens were spared.

| how it showed | the cause, by reading | a fix to try |
|---|---|---|
| A stopped group left a credit undecided, and 2,000 debits a second needed it. Of the same token's other payments and reads in that healthy group, 47% were refused. | Only reads and draws are told that they are stuck. Such a debit names no stopped group, and keeps its place in the window for 5 s. | Tell its front when the escrow rules it stuck. It may be a row of a batch. |
| 3,000 captures a second, with 1 kB of metadata each, paid a stopped group. Up to 65% of the healthy payments were refused. | They fill the room for what is set aside. One that finds none keeps its place for 400 ms or more. | End it at once, without ending those of a mere failover. |

**The tests** are in `sim/tests/load/stuck_writes.rs`. Each first passes without its trigger.
