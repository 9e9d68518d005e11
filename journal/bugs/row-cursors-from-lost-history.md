# A journal's or statement's cursor outlived its history

**Found by** an independent test of the feed.

**How it showed.** After a write-off, the journal, the statement and the feed took a row's cursor from the lost history. The reader skipped confirmed transfers and kept lost ones.
And after any write-off, no cursor of the feed started a finer partition.

**The cause.** Only the feed's cursors had the digest of the losses below them, and only their own partition could check it.

**The fix.** A row's cursor has that digest too, if there is a loss below it. Any call checks a cursor against the losses of its groups, and reads the losses again before it sends its end.
An empty page of the feed has them, so no frame changes. The Rust and Python clients resume by cursors instead of positions.

**The cost,** reasoned and not measured. Each statement or journal takes two more empty pages of each of its groups, one after the other.
A row's cursor from 0.3.0 says nothing of losses, so it is refused if it lies above any, although it may have been made afterwards.

**The test** is `every_call_refuses_a_cursor_from_the_history_that_a_write_off_lost`.

**What is left.** A write-off that loses nothing refuses cursors too. In one run, A and B are idle while C is down. In another, they confirm a transfer within their group, and a consumer reads past it.
Both are then destroyed. C's disk and the consumer's watermark are the same in both runs, so the cursor must be refused in both.
Only a cursor with a digest of every event could tell them apart, and no group keeps one for past times. A write-off that is known to be harmless could log no loss. [That was tried, and undone](harmless-write-offs.md).
The test is `known_bug_a_write_off_that_loses_nothing_ends_a_feed`.

The fix also [refused sound cursors](sound-cursors-called-lost.md).
