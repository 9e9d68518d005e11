# Sources that were years ahead for a moment stopped the ledger for good

**Who found it.** A review of the runbook, which gave it as a limit. A test asserted the wait as wanted.

**How it showed.** All sources were a year ahead for a second. Nodes followed, and then waited for that year to pass.

**The cause.** A step forward of any size was served after a pause of 400 ms.

**The fix.** A lane whose clock is over a day ahead of the line that it last served bears nobody out, proves nothing past and does not join (`ordering/src/leap.rs`).
Its own machine may have been frozen for that long, so it follows once another machine says that it has served the new time. A restart forgets the old line, and so is the operator's word.
The rule only withholds answers, which every model of joining already lets the network lose. So it has no model of its own.

An independent test of that found three gaps, whose tests are in `sim/tests/clocks/leaps.rs`. A cluster of one machine needs no joining, and so followed the leap.
A step that was undone within the leap left the clock itself waiting for that year. And a new `time_offset_s` was shown beside a reading that lacked it, so the next looked like a leap.

**The cost.** If the sources really step forward by over a day, or all machines are frozen together for that long under real time servers, the nodes must be restarted.
ntpd's limit of 1,000 s would also catch a wrong time zone, but would need an operator far more often.

**What is left.** A leap of under a day is followed, and its undoing costs as long. So does a greater one during which all machines but one restart.
Once a caller has such a timestamp, none that follows can be both above it and true. So the nodes would have to refuse it, and these runs look alike until then:

| the bad run | the sound run, which must be served |
|---|---|
| The sources go hours ahead. | They were hours behind, and are put right. |
| They go a year ahead, and all machines reboot. | The cluster was switched off for a year. |

**Two clocks that went years ahead alike,** with no new run, were followed too, since the rule passed over a lane that had joined. It no longer does (`two_clocks_that_are_years_ahead_alike_…`).
The test of an offset after two wrong clocks therefore puts them 23 hours ahead, and not a year.

**The tests** are `sources_that_are_years_ahead_for_a_while_cost_only_that_while` and the one after it, in `sim/tests/clocks/far_ahead.rs`.
The two tests of `time_offset_s` need a ledger that has used such a time. One now steps by 23 hours, and the other restarts its nodes.
