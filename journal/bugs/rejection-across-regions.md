# On slow disks across regions a rejection did not reach its caller

**How it showed.** In seed 16383122 every sync took 0.7 s, in three regions. A transfer of five legs named a wallet that did not exist, and had no final answer after 20 tries in 30 s. No answer was wrong, and valid transfers took about 1.5 s.

**The cause** was not found. Most tries ended `unknown` after 0.6 s, and three ran to their deadline of 5 s. An earlier transfer to that wallet was rejected by a try that took 4.6 s, so a rejection may simply take about as long as a try may last.
[The leader](rejected-too-late.md) and [the clients](rejection-of-an-older-try.md) have each been mended for a like fault.

**The story** shows that the short tries are the cause. A try with time enough is rejected in 1.7 s if it comes alone. With three tries of 0.59 s before each such one, it takes 5 to 8 s, and 23 to 31 s if the tries are 1.05 to 1.12 s apart.
Without held frames the worst of 200 gaps is 18 s, but a try with time enough still ends `unknown` after three short ones, and that is what the test asks.

**Seed 922 at `b449cebc`** showed the cause. A try took two or three syncs, and a copy that came meanwhile had to wait for that and then for its own. All but the last had deadlines of 0.9 s or less.
That transfer had a wrong currency, which nothing can change, so such a rejection now answers every waiting copy. A missing wallet may be opened meanwhile, so that case stays.

## The fix
**Seed 94093882 at release 0.3.0** showed the rest. Its transfer named a missing wallet, and each rejection took two attempts and 4 s, since the first was aborted before that vote came. A copy waited for one rejection and then for its own.
Now the copies that wait behind such a rejection begin with a check of their wallets, which takes two syncs whatever the other groups say.
The test is `slow_disks_keep_no_rejection_from_a_caller_that_also_pays_a_nearly_full_wallet`. It costs one more hop if the wallet has been opened meanwhile.

**The older story had stopped showing the bug.** It failed because the front turned its last try away at once, for a `slow_leader`. It now sends such a try again, and passes with or without this fix.

**Seed 94186722** is not the ledger's fault. Each try of its strong read had a deadline of 0.35 s. A sync took 0.52 s, which is longer than a lease, so every read had to wait for one.
