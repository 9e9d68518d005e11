# Two faults of the clients' token files

**Who found them.** An independent test of the clients.

**An empty token gave way to a stronger one.** While its token's file was empty, the Python client used `MERIDIAN_TOKEN` or the cluster's `payer.token`, and so could debit any wallet.
It took an empty token for none. Now that is an error at the start, and later the last good token is kept. The test is `test_an_empty_token_is_not_replaced…`.

**A feed ended if its token was revoked right after it was replaced.** The Python and Rust clients tried once more, but with the token that they had read up to a second before.
A denial now has them read the file again. The tests are `test_a_feed_goes_on_if_its_token…` and `a_feed_goes_on_with_a_token…` in `cluster/rotation.rs`.

**The cost** is none.
