# After a write-off, holds released money that they did not reserve

**Who found it.** Two independent tests of write-offs, on real processes.

**How it showed.** A shop owns a hold on a payer in another group.

| what the write-off took | what followed, on a cluster that was whole again |
|---|---|
| The hold, from the payer's group | Its void left a negative reservation, which cancelled the payer's next hold. That money was spent twice. |
| That, and later the void from the shop's group | A backup could not see the negative reservation, so its restore failed on the fingerprint. |
| A partial capture, from the shop's group | The next capture took the whole hold again, past the payer's limit. |
| The hold, from the shop's group; or its void, from the payer's | Nothing could free the money before the expiry. |

**The cause.** The hold's group counts what has been drawn, and the wallet's group what is reserved. The second took every release on trust.

**The fix.** A group prepares a release only if its own book reserves that much for the hold, less what undecided draws may take. Otherwise it reports the true amount to the hold's leader,
which plans the next try within it. And a void that the held wallet owns frees what its book still reserves, if the hold's group has lost the hold or takes it for settled.
The code is `leader/reservations.rs`, and the model `reserved.pml`.

Only plans change. No entry is applied differently, so old data keeps its fingerprints, replicas of both releases agree, and a restore replays the same releases.

| option | why not |
|---|---|
| Count no hold below zero when reading | It changes the fingerprints of old snapshots, and stops no second capture. |
| The participant logs a smaller release than the plan has | A restore replays the owner's plan, and would differ. |
| Decline the draw | A void would free none of the hold's other wallets, and "all that is left" could never be captured. |
| Correct the counts while reconciling | Backups would have to carry the corrections, and a loss that nobody noticed would get none. |

**The tests.** Six stories in `sim/tests/commit/lost_holds.rs`, each of which failed before.

**The cost.** A participant reads its tallies once for each held wallet of a capture or void. That read can wait for the disk.
The report is new in format 27, so until the upgrade is final a draw that needs one ends `unknown`.

## A bug in the first fix
An independent test of this fix captured an exchange whose euros the payer's group no longer reserved. A capture without legs was cut to what was reserved, for each currency apart, so it paid all the dollars for nothing.
Now only a hold with one debit is cut, and any other is declined as `exceeded`. The test is `a_capture_without_legs_takes_no_side_of_an_exchange_whose_other_side_is_not_reserved`.

## What 0.3.0 has already written
Its negative reservations let the money of later holds be spent. A leader now judges debits with no reservation counted below zero, which changes nothing that is stored.
The test is `a_hold_that_was_released_and_never_reserved_frees_no_other_holds_money`. On real processes, with the void under 0.3.0 and the new hold after the upgrade, the wallet was no longer overdrawn.

They also lowered the `held` that a read shows. A read now leaves out each hold that is below zero at its timestamp. Fingerprints still count it, so old backups verify.
The book's index says which wallets and expiries to look at, but forgets them at the expiry. So from format 27 on a leader logs them, and a snapshot stays the same for good.
To add up every hold instead would make a read of the past as long as the wallet's history. The cost is 12 bytes of each checkpoint for each such reservation, and a read of the disk for its wallet.
The test is `a_lost_hold_that_an_old_release_voided_does_not_lower_what_is_shown_as_held`, which showed 100 for 900 before. On real processes, 0.3.0 showed 0 for 700, this release showed 700 before and after `upgrade finalize`, and a backup of it restored.

## Holds with the same expiry
The index adds up a wallet's holds by expiry. So a negative reservation still cancelled any hold with the very same expiry, such as the end of a day, and that money could be spent.
Now each replica of a group that has ever lost history also keeps a sum for each hold (`ports/hold_sums.rs`). It reads them from its book at the loss, and at each start. Nothing that is stored or sent changes.
The tests are `a_lost_hold_that_an_old_release_voided_cancels_none_with_its_expiry`, which failed before, and `…cancels_no_earlier_one_with_its_expiry`.
On real processes, with the void under 0.3.0, a payment took held money after the upgrade, and now is declined.
That run showed that a restored cluster, which records no loss, still spent it. So a restore lists the wallet and expiry of each lost hold, and a group with such a list counts apart too.
The test is `a_restored_void_of_a_lost_hold_cancels_no_hold_with_its_expiry`.

The first attempt did that in every group, and passed the same test. But a start then reads every hold that has not expired, settled ones too.
A store opened in 0.05 s with 250,000 settled holds, 0.4 s with a million and 1.0 s with two million, in one run on a busy machine with its files in memory. Clusters that never had a write-off would have paid that too.

**The cost** is that read, in a group with a loss, during which its lane does nothing else. Each of its open holds takes about 100 more bytes of memory, by reasoning.

## What is left
- Three cases of 0.3.0's data were left: a second void in a group with no loss, a cluster that 0.3.0 had restored, and a negative reservation that expired before the upgrade was final.
  In the second, on real processes, 200 were shown as held for 600, and a payment of 401 out of 1,000 was confirmed. [One scan of holds](../repairs-of-old-data.md) mends all three.
- A lost hold that was voided could come back and be captured. That was [mended later](voided-hold-came-back.md).
- Refunds and captures that only one group counted were [mended later](lost-legs.md).
