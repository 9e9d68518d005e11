# Three frozen machines misorder a transfer

**Who found it.** The argument for [the third clock](../third-clock.md). An independent test then showed it on real processes. It is open.

**How it shows.** Three machines stand still with their counters, while the rest confirm a transfer. They wake, hear no other machine or master, and give a later transfer a lower timestamp.

## Why no rule mends it
Suppose that the machines S can confirm a transfer while they hear nobody else, and so can the machines T, none of which is in S. Masters count as machines.
In both runs below, no message passes between S and T from noon on.

| | S | T |
|---|---|---|
| Run 1 | Confirms B at noon, with the timestamp b. | Confirms A a second later, with the timestamp a. |
| Run 2 | Is frozen at noon for 3 s, with its counters. It gets B as it wakes. | Confirms A a second after noon. |

Run 1 has no fault but late messages, and needs b < a.
In run 2, T has the same inputs at the same readings of its counters, and so has S. They give the same a and b. But A was confirmed before B began, so run 2 needs a < b.

No width of the interval and no length of commit-wait helps, since the freeze can be longer. So one of the suppositions must go:

| way out | why it was not taken |
|---|---|
| Any two transfers share a machine, as with a majority of the cluster. | Every request crosses regions, and a shard with a majority of its own stops without the others. That is a timestamp oracle, which TrueTime is there to avoid. |
| Every request waits for the masters. | It only makes S larger. The documented layout has masters on the nodes' hosts, so three frozen hosts would still do. There would be no holdover, and stock servers limit the rate. |
| The caller brings a timestamp. | That is `seen`, which all four clients send. It cannot order two callers. |
| The host tells of the pause. | It helps only on hosts that do. `CLOCK_BOOTTIME` would show a suspend, and is not read. |

The same two runs hold for a leased read, and with two machines for `Now`. A strong read asks a majority of its group, which meets every commit, so its balances stay right.

**The tests** are the four in `sim/tests/clocks` that begin with `known_bug_three_frozen_` or `known_bug_two_frozen_`.
