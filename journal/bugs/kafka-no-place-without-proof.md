# A Kafka sink took itself for new when it could not find its place

**Who found it.** An outside check of 0.5.0.

**How it showed.** With a topic of cursors that was not compacted, a sink that had been off skipped payments or wrote all again. One retriable error from a broker wrote all events twice.

**The cause.** "No cursor" meant only that the reader had come to an end. After an error the library jumped there, a broker may tell a stale end, and nobody looked at where the topic began.
My first fix still used `fetch_watermarks`, which gives the end as the start if one of its two requests fails. The outside check's relay showed that as a stall.

**The fix.** Each epoch commits a marker and reads up to it, and any error begins the read again. With no cursor, the topic must begin at offset 0, and some cursor must account for the last event of each partition. Otherwise the sink exits and names the cursor to go on from. A new topic that would delete cursors is refused.

**The tests.** In `checkers/integrations/test_kafka.py`: `test_no_error_or_stale_offset…`, `test_a_sink_whose_place_is_lost…` and `test_a_new_topic_that_would_delete…`.

**The cost.** One transaction at each start.

**What is left.** A sink passes for new if its topic of cursors was deleted and none of its events is the last of a partition any more: they have expired, or another sink has written since. Kafka then has no trace of it.
