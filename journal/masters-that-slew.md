# Masters that only slew

**The problem.** Masters passed on every step of their sources, so the nodes had to survive it. That took a protocol for joining, pauses, saved proofs and three modes.
Seven known issues misordered or misstated time, and eight stopped all payments. The last fix, [the cover](cover.md), took a lone caller from 1.2 ms to 3.6 ms.

**The decision.** A master's clock never jumps. It books a step in a published offset, and answers only below a ceiling on its disk. Nodes read the masters by quorums that intersect, so order no longer rests on the sources.
[clock.md](../docs/clock.md) has the rules. The references' protocol, the line ids and the clock's runs and pauses are gone.

| option | why not |
|---|---|
| A Raft group for the time | Any wait of that group would stop all payments. A ceiling on each master does its job. |
| The cover always, wherever there are only 2f+1 masters | It costs every healthy commit 3 ms. But four of five masters are a quorum that survives two liars: it only fails to be *available* beside them. So a node takes the better of that and the cover, end by end. |
| Hold the peers' clocks in each master's interval | A liar within 5 ms would widen every interval, and two-faced liars beside a partition misorder all the same. |
| Adopt a step forward by itself after ten minutes | It stops payments for seconds unasked, and sources that are wrong for eleven minutes would leave the dates wrong for years. Raising the floor does the same on an operator's word. |
| Restart the time from the second highest ceiling, to outvote a liar | Two old disks would then misorder. The highest keeps order, and a liar can only make the dates wrong. |
| Make a master with an empty disk wait out the 10 s too | Every master that starts a moment after the first quorum would be out for 10 s. It joins at once, and counts as a liar meanwhile. |

**How it is checked.** `sim/src/timekeeping` runs the shipped masters and clocks for 150 s a seed. It draws steps from 10 µs to two days, stairs, liars that echo each asker's own time, broken counters, cuts, reboots, old and empty disks, and changes of masters.
No cover may ever be below an earlier one. `models/restart.pml` has the quorum for a restart, and `models/cover.pml` the cover.

**What the checks found in the first draft.** It failed 7 of its first 200 seeds.

| the wrong guess | what happened | the rule now |
|---|---|---|
| A master that leaves its quorum may move to the quorum's middle. | Two liars made that interval 2.3 s wide, and an honest master booked 1.15 s. | It moves only to the nearest edge, of a quorum whose members are all near one. |
| Any quorum may take a new time. | Two honest masters each made one with a two-faced liar, 27 ms apart. | It takes a strong quorum. |
| A clock that has run on is always worth following. | Its counter had stalled for a second, which it had booked as a step. | It must be borne out by others, or by the follower's own offset. Following it as a last resort misordered by 204 ms beside a partition, so that now waits for an operator. |
| A region may take another's offset at any moment. | Its own source stepped just before or after, and the regions stayed 23 ms apart. | No clock is set from afar or restarted within 8.6 s of a step. |
| A master that sets its clock starts with no doubts. | A quorum of such masters forgot that another region might have missed the step. | It takes over the doubts of those whom it follows. |
| A proposal may be taken whatever has happened since it was made. | A step came in the 15 ms between, and the proposal undid its booking. One seed in 4,000 misordered. | A step voids the proposal. |
| Masters that restart near each other have one time, and a source that fits a far region's time has its offset. | They were 4 ms and 30 ms apart, and their covers held neither. | Each such guess goes into the cover until the offsets have been compared. |
| A fixed margin of 2 ms covers how far masters slew apart. | Spin found two unseen steps and a deaf node that need more. | Covers hold the sources' recent past, and a deaf node adds 40 ms at each end. |
| The intersection of all of a source's samples is the best interval. | After an unseen step it kept the old end for good, and missed the source by up to 7 ms. | The intersection only detects steps. The answer goes by one sample. |

**What got worse.** Without masters a node serves for 10 s, where real servers gave it 50 s. Masters need disks, and one that has rebooted or whose counter has jumped is out for 11 to 14 s.
Beside two bad masters of five, commit-wait is about 9 ms where it was 3 ms.
