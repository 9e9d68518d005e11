# A Kafka sink could not read its own cursor

**Who found it.** An outside check of 0.5.0.

**How it showed.** With a broker that compresses by zstd or gzip, the sink could not start a second time.

**The cause.** librdkafka was built without those codecs.

**The fix.** Both are built in, statically.

**The tests.** In `checkers/integrations/test_kafka.py`: `test_a_place_is_read_whichever_way_the_broker_compresses_it`.

**The cost.** Two more C libraries to build.
