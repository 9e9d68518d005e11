# A webhook ignored a date in `Retry-After`, and two sinks could share a place

**Who found it.** An outside check of 0.5.0.

**How it showed.** Told to wait until a date 8 s ahead, it asked again after 0.1 s. By reading, two sinks with one cursor file would each save it past what only the other had delivered.

**The cause.** The header was parsed only as a number, and the file had no lock.

**The fix.** A date counts from the answer's own `Date`, so the two clocks need not agree. A sink locks `FILE.lock`.

**The tests.** In `checkers/integrations/test_webhook.py`: `test_requests_shrink…` and `test_a_second_sink_cannot_share…`, and the unit test in `webhook.rs`.

**The cost.** One more file beside the cursor.
