# Long poll periods were slow, and the longest never served

**Who found it.** An independent test of the settings.

**How it showed.** With `clock_poll_ms = 5000` the median transfer took 55 ms, against 13 ms under 0.3.0. With 10,000 under the references, `meridian up` gave up after 120 s, as that of 0.3.0 does.

**The cause.** The cover reaches back over two windows of eight polls, which was 100 s, and ages by 200 ppm each way. And at the references' 900 ppm a clock passes 10 ms within 11 s, so it kept beginning new runs.

**The fix.** The window is at most 4 s, or two polls. A cluster file with references and a period of over 8,000 ms is refused, with the reason.

**The cost.** With over 500 ms between polls, fewer samples filter out slow packets. At 5,000 ms the median is now 28 ms, and at 8,000 it is 42 ms. What remains above 0.3.0 is the cover, which keeps order across a step that no clock sees.

**The tests** are `the_cover_of_a_clock_that_polls_every_five_seconds_…` in `clock/tests/clock/following.rs`, and a row of `each_fault_is_named` in `cluster/tests/file.rs`.
