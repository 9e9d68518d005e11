# Accounting for drift

## The problem
An agreement is true at one instant. From then on the clock has only its own counter, which may run
200 ppm fast or slow, and nobody knows when the next answer will come.

## What was tried
`a_bound_that_ages_too_slowly_misses_true_time` reads a clock 1,000 times in 10 s. Readings that missed
true time:

| | bound kept as it was | aged at 15 ppm, as in NTP | aged at 200 ppm |
|---|---|---|---|
| masters answering, counter 30 ppm off | 0 | 0 | 0 |
| masters answering, 200 ppm off | 0 | 0 | 0 |
| masters gone, 30 ppm off | 824 | 641 | **0** |
| masters gone, 200 ppm off | 974 | 971 | **0** |

The surprise is the first two rows. With a poll every 100 ms the drift is at most 25 µs, and it hides
inside the round trip's slack. A clock that ignores drift passes every healthy test, and fails in its
first outage. Ours was 4.1 ms wide after those 10 s, and refuses after about 50.

## The choice
Store the interval with its counter reading, and widen it in each read. Readers then owe nothing to the
sync thread: if it is starved, they get wider, not wrong. A read is one `clock_gettime` and integer
arithmetic, 46 to 82 ns on a busy machine.

- The divisor is 1,000,000 − 200, not 1,000,000: a slow counter under-counts its own age. The
  difference is 2 µs by the time the clock refuses. A test runs at exactly ±200 ppm for an hour.
- Samples are aged too before they are compared, and so is a request's time in flight.
- Estimating the real rate would stretch the 50 s a lot. It was not tried: an estimate is not a bound,
  and a fault is just when the rate changes.

## Faults beyond the limit
A jump cannot be aged away, so it must be noticed: a new agreement misses the aged old one. Over 90
jumps the clock was right again after 63 to 76 ms at the median, and 123 ms at worst. Until then it is
wrong, unless the counter went back past the last agreement, which a read sees for itself.

A **stall** escapes that check altogether. The next poll is due by the counter, and a counter that
stands still never gets there. So the sync thread also compares the counter before and after each sleep,
and a round trip that took no time is no sample.

A **freeze** must not be noticed by that check, or it would not test what it is meant to. The counter is
stopped before the process and started after it, under the sync thread's lock. Readers take the raw
counter *inside* the latch's two version checks. Otherwise one that was stopped between loading the
oscillator and reading the counter would wake, see the whole pause, and be right by accident.
