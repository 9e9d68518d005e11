# Repairing what earlier releases left after write-offs

**The problem.** Five known bugs were in data that 0.3.0 had written, or 0.4.0 before `upgrade finalize`. Deleting the old rules does not mend that data, and a cluster that 0.4.0 has finalized still has it.

| damage | repair |
|---|---|
| A hold is below zero. It hides behind another with its expiry, or lowers reads of the past. | The *scan* adds up each hold's tallies, and logs those that were ever negative. |
| A group reconciled without the second half. Transfers whose legs it lost stay "confirmed", and lost refunds do not count. | The *review* runs that half now, over the time from its first loss until its sums last began again. |
| A leg was posted late with no record, so a whole transfer is called half applied. | A *search* of that wallet's history, when the leg is first missed. |

All three are records of the group's own log (`commit/src/ledger/repairs.rs`), and its leader does the reading (`commit/src/leader/repairs.rs`).
A state that lacks the first record has not begun. So the same code serves an upgrade, a restore, and a write-off that takes a group back to before its repairs. The migration of folders knows nothing of them.

| option | why not |
|---|---|
| Repair each folder as it is migrated | Replicas are at different entries, so they would find different things. The pause would grow with the history. |
| Keep a group read-only until it has finished | That is minutes or hours on a large ledger. |
| Scan in the background, and judge payments as before meanwhile | Held money could be spent until the scan got there. |
| Search for every marked transfer at once | Only the owner knows a mark's wallets, and a cluster that 0.3.0 restored has marks with no loss in the wallet's group. |

**What waits,** so that no answer is wrong meanwhile:
- Until its scan ends, every replica counts all holds apart, which a group with a loss did for good in 0.4.0. After it, only a group with an unexpired hold below zero does. The index's own list of negative sums is gone.
- A read of what was held in the past adds up the wallet's holds itself. If that takes over 4,096 rows, it waits for the scan.
- A draw on an original from before the last loss waits for the review. One group that is down holds those up.

**Wrong guesses.** The plan was to log each hold whose sum is negative. But 0.3.0 could post a lost hold late, after its void, so a sum can be negative only for a time. The scan looks at every prefix.
The review first counted a refund twice if 0.3.0 had posted it late in its original's group. A listed draw now names its identity, and is searched for first. Both were found by reading, before any run.
A group cannot tell a loss of format 26 from one of 27, so it reviews both. Draws and marks are keyed, and nothing counts twice.

**The tests** are in `sim/tests/commit/repairs.rs`. With a safeguard removed, the simulator's groups write their logs as 0.3.0 did, and then restart with it. `models/repairs.pml` has the changes of leader.
`cli/tests/cluster/repairs.rs` opens a real cluster that 0.3.0 damaged in two write-offs, and that 0.4.0 finalized. That release showed 100 as held for 300, and called a transfer with a lost leg confirmed.

**On real processes,** 0.4.0 placed a million open holds in four groups, on three nodes that shared three cores of a very busy machine. That is one run, of a development build.

| start | all groups led after | p99 of 3,000 transfers a second, in three periods of 8 s | rows scanned |
|---|---|---|---|
| The first after the migration | 6.0 s | 110, 35 and 49 ms | 1,000,000 within 22 s |
| The next | 5.5 s | 42, 38 and 29 ms | none |

In another run 0.4.0 was killed under `cards`, one node 12 s before the others. After the migration the groups inherited 270 attempts, an audit of the past gave the same fingerprint, and the replicas' digests agreed 877 times and none was quarantined.

## A disk that returned
Earlier releases did not record [which history had answered](bugs/captures-lost-in-turn.md#a-disk-that-returns). So a written-off disk could bring back a leg after its owner had looked for it, and a resend paid twice, also after the upgrade.
Only a peer that has had a loss can have such a disk, and all that it brought back is below the time at which that peer's sums last began again.
So an owner with an old loss asks each peer once more, which is *relisting*. A peer with no loss answers at once. Any other lists its postings up to that time, and then its notes. The review already reads its journal.
Until a peer has answered, the owner starts no transfer with a leg there, and denies no identity.

| option | why not |
|---|---|
| Reconcile in full with each peer that has had a loss | A write-off usually hits many groups. All would be read-only after the upgrade, while they read their whole journals since then. |
| Notice the peer's losses in the review's answers | A resend could pay before the first answer, and the review takes 64 peers at a time. |
| Let the participant look for the identity in each Prepare | It would read a wallet's history for every transfer, for ever. |

The first design ended with the last page of postings. The model refuses that (`OLD_RELEASE LAST_PAGE_IS_FIRST`): one answer can come from a history that has since been written off. The question for the notes is the second one.
By reading, we also found that a resent draw which waits in the queue for its plan would hold up the page that names it, for as long as it is resent. No draw queues for a remote plan while a page is held up.
A resend that an earlier release has paid twice stays so, and `audit --transfers` names it.

## Draws that no group noted
Earlier releases [made no note](bugs/captures-lost-in-turn.md) of a capture or void in the group that had all its debits. If the hold's group lost one, only the payer's count knew of it, and a second write-off could take that count back too.
But the payer's tallies of a hold say what it released, and when. So after a loss, the hold's group asks every peer for those rows, which is the *recount* (`commit/src/leader/repair/recount.rs`, `models/recount.pml`).
It logs the ones that it never posted as lost draws. They are keyed by timestamp, so one that a note or a journal has also given counts once. Only draws on holds from before the loss wait.
A later loss that reaches back before the upgrade, or a disk that returns, starts the recount again. A restored group that lacks a leg of such a draw recounts too.

| option | why not |
|---|---|
| Compare the two counts of each open hold, as was planned | If both write-offs came before the upgrade, the counts are 600 and 700 where 300 are left. Neither shows the other's loss. |
| Write the missing notes during the scan of holds | Every cluster would log a record for each open hold with a draw, although few have had a write-off. |
| List the tallies in every reconciling | A group would be read-only while its peers read all their holds. |
| Make it the review's last part | A peer must first finish its own review, and two groups would wait for each other. |

That order is needed because 0.3.0 posted legs late with no record. The peer's review tells it the timestamp by which others know such a draw. Without it the draw counts twice (`ANSWER_BEFORE_REVIEW`).

**Old ends.** A void released only what was still reserved, so the hold's group could be left with a rest and no end. Counting the lost capture settles that hold. If the payer's group has lost the capture too, the end is found in one of three ways:
- The hold's own tallies. A capture that keeps the rest credits just what it releases, so any difference between the two sums shows an end. That needs no scan.
- A listed release that is larger than its debit.
- The payer's group has then lost the end too. Its review names that, and its answer to the recount passes it on.

The first plan for these was to read every journal since the first loss, which could take hours.
The tests are in `sim/tests/commit/unnoted_draws.rs`. The simulator can now also write logs as 0.4.0 did, and the random search of three write-offs runs with an upgrade after any of them.

## What cannot be repaired
A refund that 0.3.0 lost from both its owner's group and its original's has left plain postings, which name no original.
Take two payments of 100 between the same wallets. In one run the first is refunded, and in the other the second, under the same id. After the write-off every disk is the same in both.
To count it against either, or both, gives a wrong decline in one run. So `audit --transfers` names it, its resend says "half applied", and the runbook tells the operator to look it up.

Nor can the end of a hold, in one case. A capture of 600 is lost by all its groups. The payer's own capture of the other 400 is then lost by the payer's group.
In one run that capture was final, and in the other it kept the rest. The hold's group has the same postings and tallies in both, and no other group has anything.
So the 600, which no wallet shows as paid, can be captured in both. The test compares the two runs. The captures that any group still has never exceed the hold.

## What is left
A restore by 0.3.0 did not count a refund whose leg its original's group had lost, and the restored group has no loss to review. The audit names that refund too.
