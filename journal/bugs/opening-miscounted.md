# An opening said that its own wallets had existed before

**Who found it.** An independent test of handovers, on real processes.

**How it showed.** A leader was stopped during one call of `OpenWallets`. The reply said that none of its 20,000 new wallets had been created.

**The cause.** The first answer was lost with the leader. The front repeated the request, and the successor counted only what was new to that copy.

**The fix.** From format 27 on, the entry that opens the wallets also records the request and its count, where rejections are kept. A copy gets that count.
To count all wallets opened since the request's stamp would need no record, but two racing calls would then both claim them.

**The test.** `an_opening_whose_answer_is_lost_with_its_leader_counts_the_wallets_that_it_created`.

**The cost.** One small record for each opening.

**What is left.** An independent test of this fix stalled a group for 6 s, and the count was 0 again. The request ends `unknown` after 5 s, and the node's `open_wallets` then sends a new one, which no record matches.
To end the call as `unknown` there should mend it. That was not tried, and this case has no test.
