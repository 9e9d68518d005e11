# The console's search told three things wrongly

**Who found it.** An outside check of 0.5.0.

| how it showed | cause | fix |
|---|---|---|
| A name of digits showed another wallet. | Digits were taken only for a number. | Both are searched. |
| A statement beside a stopped group was answered 400 `invalid`. | The error that ends a long answer carried no reason. | It carries the node's failure, which the console passes on. |
| A raised hold showed no amount and no original. | The page did not know replacements. | It does. |

**The tests.** `the_console_finds_payments_and_wallets_in_a_browser` and `the_console_calls_a_statement_refused…`.
