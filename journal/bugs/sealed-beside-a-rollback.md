# A seal vouched for a ledger whose groups disagreed

**Who found it.** A reading of the seals. It was a known issue.

**How it showed.** All disks of a payer's group were put back, and it lost a confirmed payment. The groups noticed, and stopped. A seal that was made before `resume` declared no doubt, so a receipt proved that payment absent.

**The cause.** The sealer went by the feed's history, which has a loss only once an operator has accepted it.

**The fix.** It also asks every node. If a replica reports a disagreement, the seal declares doubt up to the present. If a leader is still comparing after a restart, it waits, and declares doubt when its time is up.
To put the disagreement into the feed's history would have ended every cursor and backup before the operator had decided anything.

**The test** is `a_payment_that_a_rollback_has_lost_is_not_proved_absent_before_that_is_accepted`.

**The cost.** One `Status` from each node for each seal, and up to 3 s beside a node that hangs.

**What is left.** A sealer that reaches the nodes only through a balancer cannot ask them. And a loss that no other group shared looks like no loss: `known_bug_an_absence_is_proved_after_a_rollback…`.
