# A limited payer could use up another wallet's ids

**Who found it.** An independent test of the credentials, on real processes.

**How it showed.** A token that might debit only wallet 5 paid a shop one cent, under the shop's own next order id. The shop's lookup of that order said "confirmed", and the customer's real payment was a conflict for good. A decline took an id for nothing.

**The cause.** `--debits` limited the debited legs, and the owner of a hold that was settled, but not the owner in the request's own identity.

**The fix.** A limited token names only owners that it may debit, or that `--owners` has granted (`crates/node/src/service/scope.rs`). That covers transfers, holds, captures under another owner, and refunds, whose default owner is the original's.
The denial is `DEBIT_DENIED`, which every released client already takes as one. The rule begins at `upgrade finalize`, since 0.3.0 cannot read a file with `owners`, so nothing could be granted before.

**What it costs.** One more search of a token's ranges for each transfer, which was not measured. A service that names others as owner needs a new token, and a shop's refund of a customer's own transfer must name the shop.

**The tests** are `a_limited_token_uses_only_the_ids_of_wallets_that_it_debits_or_was_granted`, in `crates/cli/tests/cluster/tokens.rs`, and
`an_open_stream_of_a_limited_token_names_any_owner_until_the_upgrade_is_final`, in `crates/node/src/service/access.rs`.
