# Captures that two groups lost in turn exceeded their hold

**Who found it.** A random search (`sim/tests/commit/several_write_offs.rs`). It plays holds, captures, voids and refunds through three write-offs, and in half of its runs a written-off disk returns.
It checks each answer against the wallets' statements. On the rules of 0.4.0 it soon found [a void that left money held](../ended-holds.md). With that mended, seed 110 found this.

**How it showed.** The shop's group lost a capture of 300, and later the payer's group lost one of 400. Of a hold of 1,000, another 600 could be captured.

**The cause.** A group that had all of a capture's debits did not [note](draw-lost-in-two-groups.md) it, since it counts what is reserved. A capture is held to the smaller of the two counts, and here each lacked another capture.

**The fix** deletes that exception: every participant notes every draw, voids too. The test is `captures_that_each_of_two_groups_has_lost_all_count`. Seeds 1 to 199 of both searches then passed.

| option | why not |
|---|---|
| List the payer's own tallies of the hold as its notes | They are filed by wallet, so each reconciling would read all holds. |
| Log the difference whenever a report shows one | A report is made only when a draw falls short, and here none does. |

**The cost.** The payer's group of a card capture is sent the whole capture, and keeps three more tallies for good.

That was measured together with the ends and the new parity, on `cards` at 8,000 a second for 45 s. Three nodes of development builds took 56.4 and 55.9 s of CPU before, and 54.9 and 53.2 s after, in turn.
A node's folder had 152 and 156 MB before, and 156 after. So the cost is within the noise of a very busy machine, at a load at which waking takes much of the CPU. It was not measured near capacity.

## A disk that returns

Seed 29 found another fault. One write-off takes a transfer from all its groups, so its owner finds nothing when it reconciles. Then a participant's written-off disk is the survivor of a second write-off, and has its leg again.
The owner did not ask again, so a resend paid twice, and a refund did not count. Reconciling had assumed that a peer's history can only shrink.

**The fix** is a record of which history has answered (`leader/histories.rs`, `models/returning.pml`). A written-off disk lacks the loss that wrote it off. So a group logs the last loss of each peer that answers it, and reconciles with that peer again if it ever shows a list of losses without that one.
The peer shows its list as it asks what it has lost itself. It prepares nothing of the owner's until it has the answer, now also after `resume`. The model needs both, and the same comparison in the answers, for an owner that has itself gone back.

| option | why not |
|---|---|
| Ask again after each write-off of a peer | Every group that ever had a loss would be read-only while its peer read all history since then. |
| Refuse a written-off disk as survivor | It may be the only copy that is left. |

The test is `a_written_off_disk_that_brings_back_a_leg_which_its_owner_has_lost_gets_no_second`. The search at first had to excuse a draw that was ever lost whole. It no longer does, and seeds 1 to 119 pass.
**The cost** is 12 bytes of a written-off group's checkpoints for each peer that has had a loss too. When such a disk does return, those groups are read-only until its group has listed all since their first loss.

A disk that returned before 0.5.0 left no such record. [Relisting](../repairs-of-old-data.md#a-disk-that-returned) finds what it brought back.
Earlier releases made no such notes either. [The recount](../repairs-of-old-data.md#draws-that-no-group-noted) finds those draws.

## A restore forgot a draw that had no posting left

Two write-offs can take a draw from all its groups in turn. The original's group still counts it, or the owner's group still has its mark. But a backup found both only by their postings.
So the live cluster declined a second refund, or called a resend half applied, and the restored one confirmed it.

**The fix** is the call `LostRecords`, which lists a group's lost draws, marks and late postings. A series stores those that its other records do not give (`backup/src/lost.rs`).
The checker that reads the series back repeats that comparison every minute, and begins a new series if one is missing. That covers series which 0.4.0 began, and draws that a repair finds later.
A restore also dropped the mark of a lost transfer whose id had been used again. It now keeps that.

| option | why not |
|---|---|
| Store the whole lists | They grow while groups reconcile, so two writers would store different segments. A draw that was posted late would count twice, under its two timestamps. |
| Wait until all groups have reconciled, and let their lists replace what the postings give | The backup would stand still just after a loss, and for the whole review after an upgrade. |
| Keep the lists in an object beside the segments | It would mend old series in place. But two nodes that restore before and after it is written would build different replicas, and its loss would go unseen. |

The tests are `a_restore_counts_a_refund_that_two_write_offs_took_from_all_its_groups`, its twin for the mark, and `backup/tests/faults/lost.rs`. The first two also back up and restore the restored cluster.
**The cost** is one call to each group a minute, and only after a loss. A cluster that has such a draw from before 0.5.0 copies its ledger once more. Times in the old series are restored as 0.4.0 stored them.
