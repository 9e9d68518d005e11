# A late commit lost or doubled events in Kafka

**Who found it.** An outside check of 0.5.0.

**How it showed.** A relay broke a connection and passed its request to commit on late. Of 150,012 events 121,157 never reached the topic, and the sink exited with 0.

**The cause.** librdkafka sends that request again, and keeps one epoch for all its transactions. The first copy then committed part of the next transaction, whose cursor had overtaken its records.

**The fix.** A producer goes on only after a commit that took exactly one request. Otherwise the sink takes a new epoch, and the brokers reject what comes late. The cursor is also sent only once all records are acknowledged. See [the design](../kafka-epochs.md).

**The tests.** In `checkers/integrations/test_kafka.py`: `test_a_commit_that_arrives_within_the_next_transaction…` and `test_each_record_comes_once_while_requests_are_delayed…`. The model is `sink.pml`.

**The cost.** Two more round trips for each transaction, and about 0.3 s after a broken commit.
