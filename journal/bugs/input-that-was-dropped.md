# A currency and nanoseconds were dropped

**Who found it.** A tester.

**How it showed.** `capture --currency USD` without legs captured a hold in EUR, and so did TypeScript. Python read at a `pandas.Timestamp` up to 999 ns early.

**The cause.** The currency is only the default of the legs. Python divided times by a microsecond.

**The fix.** A currency without legs is an error. Python adds the nanoseconds of a pandas time or length. Go's and Java's comments now say that a transfer's currency is that of the legs which name none, as in the other clients.

**The tests.** `a_capture_without_legs_takes_no_currency_since_nothing_would_check_it`, its twin in TypeScript, and `test_values.py`.

**The cost.** None.
