# A reference that reboots beside a dead one stops the time

This is open. **Who found it:** a review of what waits for an operator.

**How it shows.** C's machine is dead, and B's reboots. No reference is active until `reference --create`, however long C has been gone.

**The cause.** In a new boot a reference must hear both others. A and B see the same in these runs, and the promises allow both:

| | |
|---|---|
| Safe | C is dead. B reboots. |
| Unsafe | C returns, and is cut off from A together with B. A copy of B is started beside A. Each pair keeps a time line. |

**What was considered.** B could undertake never to pair with C, once that has been silent for 20 s, and A could tell a new boot of B so. The nodes' [exclusion](../clocks-that-must-wait.md) works like that.
But only A could then end the undertaking. If A died and C returned, B and C would have no time, where today they go on. That trades one stop after two faults for another, and changes what references send, which no format guards. It was not built.

The masters cannot decide either. Those of another region may hear only the other pair.

**The test** is `known_bug_a_reference_that_reboots_long_after_another_died_stops_the_time` in `sim/src/timekeeping/stories.rs`.
