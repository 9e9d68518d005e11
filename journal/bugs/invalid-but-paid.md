# A capture was called invalid, and was paid

**Who found it.** An independent test of operations, on real processes.

**How it showed.** A capture would have touched 1,001 wallets, and was rejected. Slow disks held up the record of that. Meanwhile another capture emptied a held wallet,
and the front repeated the request. The copy was planned with 1,000 legs and committed. The caller, who had sent it once, was told "invalid".

**The cause.** A rejection stops copies only once it is applied. Until then the identity must be under way, so that copies join it. Planning logged its own rejections, and skipped that.

**The fix.** Planning only returns the reason. The transfer takes the path of every other rejection, and stays under way until `Leader::rejected`.
The other invalid answers to a transfer are about a missing wallet or a currency at the request's stamp, so every copy gets the same one.

**The test.** `a_copy_of_a_request_is_not_planned_again_while_its_rejection_is_being_logged`. Such a capture [is valid now](freed-payers-counted-as-legs.md), so the test uses one that is over a limit for a moment.

**The cost.** A corrected request with the same id waits for that round of replication.
