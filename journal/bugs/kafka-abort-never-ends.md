# A Kafka sink stayed up and delivered nothing

**Who found it.** An outside check of 0.5.0.

**How it showed.** After a pause of 75 s, or a rejected batch, it warned "still waiting for Kafka" for ever.

**The cause.** An abort waits until the delivery reports have been polled. The sink did not poll, and repeated the timeout without end.

**The fix.** Nothing is aborted. Any failure drops the producer, and the next epoch settles the transaction. Outages are waited out, and eight other failures in a row end the sink with the reason.

**The tests.** In `checkers/integrations/test_kafka.py`: `test_a_sink_that_is_paused_until_its_transaction_is_aborted_goes_on`.

**The cost.** A sink that is fenced no longer exits at once, since a timeout looks the same. It exits when it reads the marker of a newer process, which costs that one a transaction.
