# Waits and errors of the time that stay, and why

Each section has two runs in which a process has the same disk, counter and messages. It acts alike in both, so what is right in one decides the other. Each has a `known_bug_…` test.
[A frozen master beside dead ones](nodes-without-joining.md#faults-of-the-masters-own-hosts) is elsewhere.

## A master reboots beside a dead one

Masters A, B and C, with `liars = 1`. B's disk has a ceiling of 103 s, so it last served between 100 and 101. It boots, its source says 102, and A says that it serves 102 with no offset. C does not answer B.

| | the reboot took | B's source | A | C |
|---|---|---|---|---|
| The safe run | 1 s | is right | is honest | is dead |
| The other | 2 s | has stepped back by 1 s meanwhile | lies | is cut off from B |

B's counter begins at its boot, so it cannot measure the reboot. In the second run a node N has samples of B and C from before the reboot, and goes on by them: it says 103 now, and up to 111.
If B serves at once, a node M that hears A and B says 102 after N has said 103. That takes one liar and one step, which are both allowed.

So B may serve only a time that N can never have told, and only once N's samples have run out. Those are the silence of 10.5 s and the floor of 113.5. To start at the floor at once would need A to jump too, and would put N below M.
The nodes cannot release B sooner, since the one on C's machine is as silent as C. That the wait is so long follows from the samples' life, which is our choice: it is also how long a node serves without masters. A fourth master ends the wait, because the other three are then a quorum.

## A counter's small jump hides in slow answers

| | the counter | a question takes | its answer takes |
|---|---|---|---|
| The safe run | is right | 13 ms | 18 ms |
| The other | jumps ahead by 17 ms | 30 ms | 1 ms |

A question that leaves at a given reading of the counter is stamped with the same time in both, and is back at the same reading. The old interval lies within each such answer.
The answers alone allow an error of 15.5 ms, which is over the limit. So the clock either keeps the old interval, and misses true time in the second run, or refuses in the first.

| option | why not |
|---|---|
| Refuse, or widen to the answers. | A second of slow answers would stop all payments. And the jump would still hide beside masters that do not answer at all, for the same 10 s. |
| Compare with a second counter. | Linux derives all its clocks and timers from one clock source, so a real jump is in all. It would catch only the faults that we inject. |

The cover does take the slow answers in, and the ledger never trusts one clock. So order holds, and the simulator's excuse stays.

## One of 2f+1 masters is silent, or has no source

A and B have an offset, or allow for a wide range of them. C tells no time.

| | C | B |
|---|---|---|
| The safe run | is dead, or its source comes back with the same steps | is honest |
| The other | serves on its old offset, now or once its source is back, and is cut off from A then | lies, and bears out both A and C |

If A gives its offset back or narrows its range, then in the second run the quorums A, B and B, C share only the liar, and nothing holds their times together.
The cost is a step of up to 40 ms in each commit-wait. It is a round trip if the region [took a far time during a step](bugs/round-trip-of-cover.md), and over about 105 ms the region then refuses. `master --settle` is the operator's word that it is the first run.

One case has evidence that is not used: C has booked the step before it lost its source. It could give its offset back in step with the others, who would count it by that offset.
Their bookings differ by their sources' widths, so it must follow their *changes*, and they must know that no step has come since. We judged that to be more state than a slower commit-wait is worth.

## A power cut kills two of six machines

This one is a trade that we chose, and no proof, since the second run is beyond the assumptions.
Machines A to D start after an hour, and hear neither E nor F. Their masters know of no newer cluster file.

| | E and F | A to D |
|---|---|---|
| The safe run | are dead | were off |
| The other | have run on, and are now cut off | were off, and the operator has written them off |

In the second run the command could not tell the masters on A to D, which were off. If the four go on, there are two ledgers. Today [the census](../models/census.pml) makes them wait, since it does without less than a third of the machines.
To do without two of six would trade that wait for the second ledger, after just the write-off that the runbook asks for when four of six are lost. A seventh machine ends the wait, at that price for five of seven.

**A wrong reason.** [An earlier entry](even-voters.md#what-is-left) says that two dead machines could then never be replaced. A move does not wait for retired nodes, so they could.
