# Two full wallets that paid each other got no answer

**Who found it.** The simulator.

**How it showed.** Two wallets near 2⁶³, in different regions, paid each other at once. Both transfers ended `unknown`, again and again.

**The cause.** Each had claimed its debit, so the other's credit might or might not overflow. Such a credit always gave way, whatever its age. Both did, and tried again in step.

**The fix.** Wait-die now holds for those credits too (`leader/full_wallets.rs`). The older Prepare waits for the younger claim to end, and is then prepared or called an overflow.

**The tests.** `two_full_wallets_that_pay_each_other_get_an_answer` and `a_ring_of_full_wallets_is_told_of_its_overflows`.

**The cost.** None for ordinary credits. A credit whose payer's group has stopped [still holds others up](waits-for-a-stopped-group.md).
