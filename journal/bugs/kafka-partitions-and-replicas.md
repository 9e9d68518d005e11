# Added partitions broke a wallet's order, and new topics had one replica

**Who found it.** An outside check of 0.5.0, by reading.

**How it showed.** A key moved when its topic got more partitions, so a consumer could see a wallet's later records first. A topic that the sink created got the broker's default of one replica.

**The cause.** Both were left to the defaults of the library and the broker.

**The fix.** The cursor's record has the count of partitions in a header, and the sink keeps to that count, with the library's own hash. A new topic gets up to three replicas, unless the brokers' default is higher.

**The tests.** In `checkers/integrations/test_kafka.py`: `test_a_wallet_stays_in_the_partition…` and `test_its_topics_are_created_on_more_than_one_broker`.

**The cost.** Added partitions stay empty until the sink gets a new name. A cursor of 0.5.0 has no count, and takes the one at its next start.
