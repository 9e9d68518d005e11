# A part that had lost its place was told to go on too early

**Who found it.** A tester of [the fix for lost places](kafka-no-place-without-proof.md), which had caused it.

**How it showed.** Two parts wrote to eight partitions, and their cursors were deleted. Each took the `--after` that its error named, and 21 of 507 events came twice.

**The cause.** It looked only at each partition's last record, and its own newer events lay under the other part's. By reading, once one part had gone on, the other could also pass for new.

**The fix.** After a loss, each partition is read back to the last event of the sink's own part. The first sink to notice a loss leaves the key `lost` among the cursors, so that the others still know.

**The test.** `test_parts_that_have_lost_their_places…` in `checkers/integrations/test_kafka.py`.

**The cost.** After a loss, a sink with no place may read the whole topic.
