# Clients altered or dropped values at the edges

**Who found it.** An independent review of the clients, by reading.

| how it showed | the cause | the fix | the test |
|---|---|---|---|
| A Go hold until the year 3200 expired in 2030. | `TimestampOf` used `UnixNano`, which wraps. | It saturates, so that hold lasts until the last timestamp, in 2262. The function cannot return an error. | `TestATimeBeyondTheLastTimestampDoesNotWrapAround` |
| Java's `applyMany` threw at a far expiry after earlier items had been paid, and their results were lost. | Encoding threw `ArithmeticException` in the loop that sends. | Any item that cannot be encoded fails alone, as `MALFORMED`. Python's `transfer_many` catches two more kinds of exception likewise. | `anOperationThatCannotBeSentFailsAloneAmongMany` |
| A hold that Python had looked up was a conflict when it was sent again. | A `timedelta` has no nanoseconds. | The length is a subclass that keeps them. | `test_a_hold_that_was_looked_up_is_sent_again_with_its_length_to_the_nanosecond` |
| A lookup that found nothing did not raise `seen`, in any client. | Only an outcome's timestamp was noted. | The lookup's own is noted too. | `test_the_timestamp_of_a_lookup_that_finds_nothing_is_seen` |
| The Rust client's feed carried no `seen`. This was found while mending the row above. | The field was left at zero. | It is set, as in the other clients. | `test_a_feed_carries_the_highest_timestamp_seen` |

None of the fixes costs anything.
