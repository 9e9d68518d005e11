# A feed ended without its last watermark

**Who found it.** A reading of the store. It was a known issue.

**How it showed.** An operation had the highest owner and the highest id, and its timestamp was the feed's `until`. A feed that resumed from it ended at once, with no watermark.

**The cause.** A watermark's place is that very position, so the two had one cursor.

**The fix.** Such an event's cursor has the form `e`, and a feed that resumes from it still owes the watermark. No other cursor changes.
To repeat the watermark for every finished feed was simpler, but a consumer that reconnects at the end would then get it twice.

**The tests** are `a_feed_that_resumes_from_the_highest_owner_and_id…` and `an_event_at_the_place_of_a_watermark…`.

**The cost.** The Rust type `Query` has one more field.
