# Masters that follow NTP hid a step for 4 s

**Who found it.** An independent test of the core under real time servers.

**How it showed.** All sources stepped back by 15 ms, and one region's, which stated 8 ms, did so 4 s late. A transfer got a timestamp 2.5 ms below one that was confirmed before it began.

**The cause.** A master kept the best ends of its last eight samples, which is 4 s. So it went on telling the old line after a step that fitted its source's bound.
Nodes counted only their own window in the time after which every clock has followed a step. A master in holdover hid a step in the same way, for as long as that lasted.

**The fix.** Such a master goes by its source's newest answer alone. Nodes count one more second, which is how old that answer can be before the master says that it is in holdover.
A node goes by the masters that are locked, if those are enough. If not it keeps the time by all, but waits [as if it heard none](deaf-clocks.md), and ends nobody's doubt.

**Two wrong tries,** both found by independent tests. At first such a node counted as deaf for joining too, so a restart kept it out for the whole holdover.
Then it counted as hearing its masters everywhere, which let [a frozen machine bear it out](left-behind-and-borne-out.md) again.
Now it is deaf for every rule but one: it may join with a doubt. A clock that has seen no step may also join by ones in holdover, and keeps that doubt through a lapse of its support.
Those two changes have tests in `sim/tests/clocks/dead_masters.rs`, and `late.pml` is their model.

**The cost,** reasoned and not measured, and only where masters follow real sources: 0.4 ms more of commit-wait, and a second more of each wait for other regions to follow a step.
One slow answer now widens its master for half a second. An independent test found that answers of over 20 ms then stopped all payments, so a master passes over those that are far slower, and goes into holdover.

**The tests** are in `clock/tests/clock/following.rs`.
