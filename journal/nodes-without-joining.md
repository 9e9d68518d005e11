# Nodes that need no agreement to serve

**The problem.** In 0.4.0 the masters followed a step of their sources, so the nodes had to keep order across it. A clock that had started or stepped served only once other machines agreed with it,
and no stamp went far beyond a time that two disks had. That took 2,900 lines and eighteen models. Seven of the eight ways in which all payments stopped were waits of those rules, for machines that were dead.

## What stays in the node

Masters that only slew give the nodes one property: no right clock's cover ends below where another's began earlier. We asked for it from a clock's *first* reading, and that decided where the cover lives.

| where the cover's 7 s of history are kept | a node that has just started |
|---|---|
| In each node, as in 0.4.0 | It has none. It needs the others' answers, and a doubt for 6 s. That is most of joining. |
| In each node, which waits 7 s after a start | Simple, but every restart costs 7 s, and beside a dead node that stops all payments. |
| **In the masters, who send it with each answer** | It needs nothing. Liars are outvoted on the cover as on the interval. |

So the node keeps commit-wait, the second and third clocks, and a proved time of about 100 lines. A restart costs one round of the masters, where it cost 400 ms and a round trip. A step costs no pause, where it cost a second plus its length.

We meant to delete the saved time too, and kept it for three reasons. Its file also says when the replicas were last whole, which the defences against old disks need. It carries the time of format 27 across the upgrade, as that time plus 1.4 s.
And it catches most cases in which all masters have lost their disks while their sources stepped back. No answer waits for it, so a hung disk no longer stops a clock.

**What is given up.** A running node followed no leap of over a day. Masters now never leap by themselves, and must be able to when an operator raises their floor, so that rule went.
Two machines whose clocks are a year ahead alike, or too many masters that tell one such lie, can now put that time into a log. Both are beyond the assumptions, and a higher floor ends the wait.

A lone caller's median, in three alternating runs on four cores of a busy machine, was 1.0, 3.1 and 1.4 ms on three nodes, where 0.4.0 took 3.9, 4.0 and 3.8. On nine nodes it was 3.5, 2.2 and 2.3 ms, against 4.2, 4.4 and 3.9.
That gain is the strong quorum's, which leaves the cover out. Three later runs, under a load of over 100, gave 1.3 to 3.2 ms and 3.7 to 5.0 ms.

## The cover, proved again

Our first guess was that the old proof carried over, with 2 ms of margin for the slew. `models/cover.pml` refuted that three times. Each case needs sources that are milliseconds wide, and two nodes that share no honest master.

| the run | the rule that it led to |
|---|---|
| P books a step that Q misses, and then misses the step back. P's cover had kept only the lines of its own offset. | A cover keeps past lines under every offset that another master may have. |
| Two clocks slew after an unseen step, with drifts of opposite sign. They part by 400 ppm for as long as that takes, so no fixed margin holds for a node with an old answer. | A node that has not lately heard its masters adds 40 ms at each end, as in 0.4.0. Far regions then need no margin at all, which saves them 4 ms. |
| One node has four of five masters, and goes without the cover. Another has three, two of them liars. | The first leaves only a fixed margin of the cover out, and the second adds that margin. It needs no bound on slewing. |

With these the model holds in 1.2 million states, and each rule is a planted mistake. Three steps did not finish in 100 s.

A cover can now be 110 ms wide, since a lane no longer waits its doubt out by its own counter. One wrong clock can put a stamp twice that ahead, so `STAMP_AHEAD_MAX` rose from 110 to 250 ms.
A log can then be 700 ms ahead of true time, of the second that a write-off waits.

## The oracle

It used to excuse every check against true time once the sources had stepped. It now judges by the sources plus the published offset, at any master within a sample's life, and checks the order of all replies in every run.
That found at once that a master answered by the intersection of all its samples. After an unseen step, a counter that was 200 ppm fast never aged the old end out, so the interval missed true time for good, by up to 7 ms. A tenth of the stepping seeds showed it.

An old story found that answers which take 300 ms gave a cover of that width, so that the lanes refused although the last agreement still served.

## Three nodes need no cover: not built

Any two pairs of three clocks share one, and a trial on 0.4.0 had halved a lone caller's wait that way. It needs more guards than the two that we knew of.

- A node forgets its highest `earliest` when it restarts, so it must wait or widen its interval after a start.
- If the shared clock is the wrong one, its highest `earliest` may be an hour ahead. It cannot refuse below that for an hour, and its own counter cannot time a shorter wait.
- A fourth node must know that all three others have their covers on, and that none will come back on an old cluster file.

The strong quorum makes all that needless while the masters are well. In one region, four of five masters or three of three give an interval that needs no cover, at any number of nodes.

We first thought that this settled it. Then a test on real processes showed that one bad master of three took a lone payment from 2.7 to 10.9 ms, where 0.4.0 took 4.6. The smaller quorum paid the cover and a margin of 3 ms at each end.
Among three masters that margin is needless, since all three share an honest master with any two. Without it the simulator's payment takes 7.2 ms and not 13.4, with counters at the edge of their drift.
Two bad masters of five still pay the margin, which is a known issue. Dropping the cover among three nodes would mend both cases for small clusters, and is the next step.

## Faults of the masters' own hosts

Tests on real processes found four cases that 0.4.0 survived and the new masters did not. `tests/clocks/masters_hosts.rs` has them all.

| the case | what happened | now |
|---|---|---|
| Three masters are frozen for 100 ms, 3 s apart. | Each took its freeze for a step of its source, and fell silent for 10 s. The time ended 90 ms wrong. | No honest clock leaps. So a master whose peers all leap away at once sets its clock by them, with no silence. |
| A power cut, while one of three sources is down or wrong. | A restart needs all three masters, and one with no source took no part. | It seconds its peers' proposal, since only its disk is needed. It sets no clock by that. |
| Two regions begin at a floor while they do not hear each other. | Each began at the floor, a second apart, for good. | Only the first region begins at a floor. |
| A master is frozen while `liars` others are dead. | The time stops until an operator releases the masters. | [The nodes' clocks mend it](bugs/frozen-master-beside-dead-ones.md). It is open where too few other machines run a node. |

In the last case the frozen master could follow its peer, whose leap equals its source's step. But a liar can leap along with a true step, while the dead masters are only cut off and serve the old time with it.
That would trade a stop for a wrong order, so we left the stop. Two runs show it, for masters A, B and C on three machines:

| | A's source, by A's counter | B, by A's counter | C |
|---|---|---|---|
| A is frozen for 200 ms. | leaps by 200 ms | leaps by 200 ms | is dead |
| The sources step by 200 ms, and B lies. | leaps by 200 ms | leaps by 200 ms | is cut off from A, and serves the old time with B |

A sees the same in both. If it follows B, then in the second run A and B are 200 ms above B and C. The node on B's machine may be the one wrong clock, so it takes a node on a fourth machine to tell the two apart.

A master that reboots beside a dead one waits 14 s [for a like reason](stops-of-the-time.md#a-master-reboots-beside-a-dead-one).
Its machine's uptime could count toward that silence, which would save a real reboot up to 10 s. That is not built: it needs proof that the counter began at this boot, which a restored or cloned machine does not give.
