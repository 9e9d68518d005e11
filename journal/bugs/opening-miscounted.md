# An opening said that its own wallets had existed before

**Who found it.** An independent test of handovers, on real processes.

**How it showed.** A leader was stopped during one call of `OpenWallets`. The reply said that none of its 20,000 new wallets had been created.

**The cause.** The first answer was lost with the leader. The front repeated the request, and the successor counted only what was new to that copy.

**The fix.** From format 27 on, the entry that opens the wallets also records the request and its count, where rejections are kept. A copy gets that count.
To count all wallets opened since the request's stamp would need no record, but two racing calls would then both claim them.

**The test.** `an_opening_whose_answer_is_lost_with_its_leader_counts_the_wallets_that_it_created`.

**The cost.** One small record for each opening.

## After a long stall
An independent test of this fix stalled a group for 6 s, and the count was 0 again. The request ends `unknown` after 5 s, and the node's `open_wallets` then sent a new one, which no record matched.
The call now ends as `unknown` there, and the clients repeat it. Their count may then be too low, as they document, so `open` says "at least".
The test is `an_opening_that_outlasts_a_stall_never_says_that_its_own_wallets_had_existed`.

## Two more, found by reading
- `open 1-10 6-15` reported 20 wallets, of which five had existed. The Rust client now merges ranges first: `open_counts_a_wallet_once_however_many_ranges_name_it`.
- `LEDGER_FULL` was answered with no logged rejection, so the front's copy of the request could open the wallets once there was room. It now takes the path of `DISK_FULL`, and costs one entry:
  `a_late_copy_of_an_opening_that_found_the_ledger_full_opens_nothing`.
