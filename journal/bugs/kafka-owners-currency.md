# With `--by wallet`, a leg had its owner's currency

**Who found it.** A tester, by reading.

**How it showed.** The record of an exchange's leg in dollars said `"currency":"EUR"`. Only `currencies` was right.

**The cause.** The record was the event with shorter lists.

**The fix.** `currency` is that of the record's wallet.

**The test.** `test_a_wallets_record_of_an_exchange…` in `checkers/integrations/test_kafka.py`.

**The cost.** None.
