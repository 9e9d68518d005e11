# Debits held off a freeze, and a change of terms stopped a merchant

**Who found it.** Independent tests of operations, on real processes.

**How it showed.**
- A thief debited a wallet 2,000 times a second. After one pause of 80 ms, its freeze waited for seconds, while the debits were paid.
- A stopped group had left a credit undecided on a merchant. A registrar raised the merchant's limit, and no payment to it went through.

**The cause.** A change of terms waited for all claims on its wallet, and held back all that was younger. It also queued like a debit, so it began a drain.
The debits that it put off inherited its age from that drain, and their ids broke the tie.

**The fix.**
- Changes of terms and privileged postings count as older than everything else. No id and no inherited age passes them, also where another group owns a chargeback.
- They queue apart from ordinary debits, and begin no drain.
- One rule, `Override::waits_for`, says both which claims they wait for and which steps they hold back: those that they would not allow. A closure that cannot find the wallet empty is declined at once. The model is `terms.pml`.

**The tests.** Three `no_later_debit_passes_…` stories, in each of which all 1,499 later debits were paid before. In `stopped_payer.rs`,
`a_change_of_terms_waits_for_no_undecided_leg_that_it_does_not_affect` and `a_freeze_or_chargeback_that_waits_for_a_stopped_group_holds_back_only_what_it_would_stop`.

**The cost.** By reasoning, an unbroken stream of privileged debits could keep ordinary ones of that wallet waiting.

**What is left.** A freeze of debits must wait for an undecided debit, which may commit above it. If that one's group is stopped, the freeze ends `unknown` after 5 s, and holds nothing back until it is sent again. [No rule can end that wait](waits-for-a-stopped-group.md).
