# Fresh seeds before release 0.5.0

The simulator ran fresh seeds from 410,000,000 on, at commit e33a6057. A seed draws another run when the code changes, so replay these there.

## Replication

Both seeds that tripped a check here were faults of the oracle. A second reader agreed that each change is as strict as before.

| seed | the check | the cause | what was done |
|---|---|---|---|
| 410001144 | A replica applied another entry than was committed. | A leader's memory was rolled back, and it wrote a second entry 7. Its disk was then rolled back to a copy with the first. The oracle still took it to have the second. | Each copy of a disk remembers which of two rival entries it has. |
| 410005504 | An entry was committed on two replicas of four. | A third had saved and acknowledged it, and was then damaged and refilled. The starved leader counted the acknowledgement seconds later. That is the group's one bad disk. | A damaged copy counts for what it had, as a lost disk does. |

## The clock

| seed | what happened | the cause | what was done |
|---|---|---|---|
| 410006848 | A node's interval was 14.5 to 21 ms ahead of true time. | Its counter had been made to jump by 17 ms while its masters' answers took 31 ms, so they could not show the jump. The node carried its old interval on, as it does with no answers, and renewed only its cover. The check took that for a new agreement, and ended its excuse. | The check keeps the excuse while the interval is the old one and the cover holds true time. The clock's page no longer says that every jump shows at the next poll. |
| 410000860 | A node refused during a step of 66 µs. | The storm had planned a fault of that node's clock for later, and it was still on. | The steps now wait until it has ended. |
| 410002956 | The masters needed an operator. | Five stairs of 10 ms could hide in sources 14 ms wide, and were put back at once, as in [seed 476](late-steps.md#stops-that-are-the-price). | It stays, as a known issue. |
| 410003388 | The same. | Steps of 47 ms both ways reached different masters and were put back, and all masters later rebooted. The covers were then 115 ms wide. It stops the same way without [the rules for a series](series-of-steps.md). | The same. |
| 410003964 | The same. | Steps of 54 ms both ways were put back, and all masters later rebooted. It stops without those rules too. | The same. |
| 410009804 | The same. | Five stairs of 17 ms, in sources 13 ms wide, were put back at once. It stops without those rules too. | The same. |
| 410010300 | The same. | Steps of 28 ms both ways reached different masters, whose sources are 13 ms wide. It needed no operator before those rules. | The same. |
| 410011108 | The same. | Five stairs of 14 ms, in sources 16 ms wide, were put back at once. It stops without those rules too. | The same. |

Those are all of the clock's in 11,975 seeds. For the last five we read the faults that were drawn, and not the masters' state.

Seed 410002956 is a price of the rules for a series, since it needs no operator with all of them off. Two of them each widened its covers past the limit.
One had added the errors of the steps to what it allows for an unheard region, which made 88 ms of a sum of 50. That was needless, and is gone. The other is needed for order, so the seed still stops.

The final code, c96835b2, then ran seeds from 420,000,000 on. Of its first 4,300, none broke a promise, and 420001188 and 420001996 needed an operator.
Both have sources over 7 ms wide and steps of 42 or 61 ms that were put back. Both needed one before the rules for a series too.

## Masters that all lie alike

This came from older scripts on real processes, and not from a seed. They imitate a step of the sources with `meridian fault MASTER lie` on every master, which in 0.4.0 was the same thing to a node.
A node now trusts a quorum of masters never to jump. Two regions whose masters shifted by 30 ms misordered, which [is mended](order-across-regions.md). This run is not:

1. Of six nodes, pause two that are the majority of a group, and cut them off from the others.
2. After 10 s, confirm a transfer A among the others. Make all masters lie by −7 s.
3. Wake the two, and send them a transfer B in their group.

B was 6.2 s below A in each of three runs. Release 0.4.0 did not confirm it, since its clocks had to join the others' after any step. With `step` in place of `lie`, B was above A.
Both releases assume that at most `liars` masters lie. We found this too late for a change of protocol, so it is a known issue.

An outside check also stopped all payments by making every master lie by −416 ms for good. By the logs, each master heard all its peers far from its own clock, gave that up, and found no quorum for a new time. We did not check that healing the lie ends the stop.
