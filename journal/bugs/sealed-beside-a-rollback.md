# A seal vouched for a ledger whose groups disagreed

**Who found it.** A reading of the seals. It was a known issue.

**How it showed.** All disks of a payer's group were put back, and it lost a confirmed payment. The groups noticed, and stopped. A seal that was made before `resume` declared no doubt, so a receipt proved that payment absent.

**The cause.** The sealer went by the feed's history, which has a loss only once an operator has accepted it.

**The fix.** The sealer audits the period's transfers, and asks every node whether it disagrees. Either sign makes the seal declare doubt up to the present.
To put the disagreement into the feed's history would have ended every cursor and backup before the operator had decided anything.

**A first fix only asked the nodes,** and waited while leaders were comparing. A tester broke it twice: behind a balancer no node answers, and among 256 groups a restarted one hurries only its first 64 comparisons.

**The tests** are the two `…_is_not_proved_absent…`.

**The cost.** A seal also reads the period's journal and postings, and adds up the balances once. It asks each node for its status, which takes 3 s beside one that hangs.

**What is left.** A loss that no other group shared looks like no loss: `known_bug_an_absence_is_proved_after_a_rollback…`.
