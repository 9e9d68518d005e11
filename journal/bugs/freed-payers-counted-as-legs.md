# A capture of three legs had too many

**Who found it.** An outside check of the API. It was a known issue.

**How it showed.** A hold had 999 payers. Its final capture paid two wallets, and was invalid as `LEG_COUNT`. The replacement of a wide hold by one on other wallets failed in the same way.

**The cause.** A plan has a step for each payer that it only frees, and plans had the limit of requests.

**The fix.** A plan may have `PLANNED_LEGS_MAX` steps, which is a whole hold and a whole request. The table of sizes goes by that, and every form still fits the next.

**The tests** are `the_payers_that_a_final_capture_only_frees…` and `widest.rs`, which takes plans of 2,000 steps through a commit, a copy, a restart, a backup and a restore.

**The cost.** An event can list 2,000 legs, of which at most 1,000 move money.
