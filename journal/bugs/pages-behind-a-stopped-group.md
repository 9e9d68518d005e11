# A stopped group stopped healthy groups' feeds and statements

**Who found it.** Independent tests of the feed and of reads, on real processes.

**How it showed.** One group lost its majority under load. The others went on confirming transfers, but their partitions of the feed sent nothing. Statements and holds of wallets that it had never touched failed too.

**The cause.** Every page waited for the group's safe time, which any open Prepare holds down.

**The fix.** A page waits only for the Prepares that could add a row to it (`Ledger::is_safe_for`). For the feed and the journal those are the group's own, since only the owner lists a transfer. For a wallet's page they are those on that wallet.

**The test.** `an_undecided_leg_holds_up_the_pages_of_its_own_wallet_alone`.

**The cost.** A page above the safe time looks at each open Prepare below its timestamp. That is reasoned, and not measured.

**What is left.** A healthy group that changes its leader may inherit an attempt whose result only the stopped group knows. It may have been confirmed, so that partition must wait.
That is `known_bug_a_new_leaders_feed_waits_for_a_stopped_payees_group`. The first case kills the leader of a healthy group too, and so meets it in 9 runs of 9 on a busy host. Only that group's partition waits. With the healthy groups' leaders left alive it passed.

**Statements waited there too,** even of wallets that the attempt did not touch. Each reads its group's losses from an empty page of the feed, which waited like any other. No Prepare can add a row to that page, so it now waits for none.
The test is `an_empty_page_of_the_feed_waits_for_no_undecided_transfer`.
