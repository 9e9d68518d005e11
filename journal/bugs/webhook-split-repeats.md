# A webhook that was split repeated events under new cursors

**Who found it.** A tester.

**How it showed.** A sink was stopped with a request out, and its cursor file was copied for two parts. A receiver that skips the cursors that it has seen booked 2,000 for 1,000 paid.

**The cause.** A cursor names its reader's part, and a webhook may have been sent events beyond its saved place.

**The fix.** A saved place serves only its own part. The error says how to split: at an `--until`, beyond which nothing has been sent.
A tester of that fix found two more ways. The file's cursor could be given as `--after`, which a webhook now refuses too. And any sink exited with 0 for an `--until` that it had already passed, so its successors repeated what lay between. It now exits with 1.
That script also showed that a sink's first place, made from a time, named no part, so my first fix had missed the original case. It now names one.
The parts could have gone on naming events as the whole did, but such a cursor would claim events that its sink has never delivered. A second id would not help the receivers that exist.

**The test.** `test_a_sink_is_split_only_where…` in `checkers/integrations/test_webhook.py`.

**The cost.** A file that was saved at an `--until` is refused too. Give that time as `--after`.
