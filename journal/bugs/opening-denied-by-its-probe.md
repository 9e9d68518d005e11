# A permitted opening was called denied

**Who found it.** An outside check of 0.5.0.

**How it showed.** With a registrar's token that has `--reads`, all five clients said that it may not read some random wallet.

**The cause.** Before an opening, a client looks up a random id to learn that the node is not cut off. It took that lookup's denial for the opening's.

**The fix.** A denial counts as the probe's answer. If the token is bad, the opening itself is then denied.

**The test** is `test_a_registrar_that_reads_few_wallets_opens_any`.

Python's `Invalid.wallet` was also `None` for `WRONG_OWNER` and `LEG_NOT_ALLOWED`, whose names its table lacked. `test_an_invalid_operation_names_the_wallet_at_fault` shows that.
