# A token with `--reads` learnt of other wallets

**Who found it.** An outside check of 0.5.0.

| how it showed | the cause | the test |
|---|---|---|
| A checkout's token read the shop's salaries, by `find`, `lookup` and the console. | Whoever might name an owner could see all its operations. | `a_token_that_may_name_an_owner_sees_only_what_touches_its_own_wallets` |
| An empty wallet measured any balance by `cap` against `funds`, or by `overflow`. | The payee was ruled on first, and every reason was told. | `a_request_that_its_own_wallets_cannot_fund_gets_one_answer_whatever_hidden_wallets_hold`, `a_short_payer_is_declined_for_funds_whatever_the_payee_would_say` |
| A fee wallet's statement had the reference of a hold that its token could not look up. | A line inherited it unasked. | `a_line_has_the_reference_of_its_first_hold…` |
| `GetClusterFile` gave the other tokens' names, hashes and wallets. | The Rust client finds the nodes by that call, so it was open. | `a_limited_token_gets_the_cluster_file_without_the_tokens` |
| `find` never answered if a million hidden operations had the key. | A page could end only on a visible row. | `find_gives_an_empty_page_that_names_no_hidden_operation` |

In looking for more we found that a refund's errors told of a hidden original, and that `wrong_currency` gave a hidden wallet's currency.
At first we listed the errors of a refund that must be hidden. A tester then read a hidden transfer's payees from `wrong_currency`, which plans had just begun to give. Now only listed errors are shown (`a_refund_tells_nothing_of_an_original_that_the_token_may_not_see`).

**The fix.** [One rule](../what-a-token-sees.md) decides all of these. `find` drops hidden operations as the groups' pages come, and ends a page after 32,768 of them or 0.7 s, at a round time that names none.

**The cost.** A limited token no longer learns why a stranger's wallet declined its payment. On a stream, its operations and its transfers to several payees are kept until they are answered.
