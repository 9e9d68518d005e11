# `--debits 1,000-1,999` granted the issuer's wallet

**Who found it.** An independent test of the commands.

**How it showed.** The word was read as wallets 1, 0 to 1, and 999. The command succeeded, and the token minted money.

**The cause.** `token add` split its list itself, where the other commands refuse a word that can be read both ways.

**The fix.** `--debits` and `--owners` use the same parser (`crates/cli/src/numbers.rs`). A list such as `7,100` must now be given as two options.

**The test** is `a_faulty_change_of_tokens_is_explained_and_changes_nothing`, in `crates/cli/tests/cluster/tokens.rs`.
