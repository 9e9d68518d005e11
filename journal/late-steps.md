# Steps that reach a region late

**Status: replaced by [waiting for far clocks](waiting-for-far-clocks.md).** The code and models are in commit 8153ca31.

**The problem.** A region gave its offset back once the other regions' offsets were *alike*: as near as the two masters could tell. That took "it may have had the step" for "it has".
Seed 13177 of the masters' world misordered, and 20,000 fresh seeds had ten more, from 13 µs to 80 ms. All had a step that was over 5 s late.

| seed | the cause |
|---|---|
| 13177 | It was not the listed holdover, as we had guessed. Masters that set their clocks after a cut took the width of their covers for their own blindness. So offsets that were 4 ms apart passed as alike, and two regions absorbed a step that the third had not had. |
| 21699 | A region set its clocks from afar, and copied an offset for a step that its own sources had yet to take. The offsets were then exactly equal. |
| 29467 | The reverse: it dropped its own offset of 85 ms for a far region's zero, which also fitted the round trip. |
| 23462, 26919, 30316 | A step of 2 ms, or the last of a larger one, counted as alike. The covers' margins then shrank below it. |

**The decision.** A master keeps the steps that it has seen, in memory and on disk, as its *lags*. It clears them only when no other explanation of each region's offset is left, given how blind both have been. No offset shrinks until every region has cleared its own.
A master that was blind widens its cover to hold the step both ways, once it hears of it. `late.pml` has the rules, and showed that a master which forgets its blindness must still remember how far the offsets are apart.

Seed 40260 then showed an older race. Of two like offsets the one further from zero allows for the other, so the nearer master narrowed its cover at once, whether or not that one had widened its own. It now waits to be told.
In seed 1000053302 a master took its region's time just as a step reached them, and left out their doubts because their offset differed. It now takes those with the time.
Seed 1000020210 showed that a master must allow for the others' steps also while its own source is lost.

Reading the code for this found one more misorder, which no seed could draw. A region that had been without its sources for minutes went on with its own clocks, cut off, and took a step of 100 ms for drift. It now waits until it hears the others.

| option | why not |
|---|---|
| A fixed, small tolerance for alike offsets | A copied offset is exactly equal. And a leap second that was booked during a holdover is off by milliseconds, so it would never be absorbed. |
| A region that was blind never agrees | One power cut would end all absorbing. Blindness matters only for steps that are smaller than it. |
| Margins that hold any step that a master can miss, so that fewer stay in doubt | They took a leased read at home to 9 ms, and every healthy commit would pay for a rare step. |
| Take a step to have arrived after an hour | That is the old assumption with a longer time. |
| Take it to have arrived once the blind region books an equal step | It may have missed the first of two equal steps, and be the first to see the second. |

## Small steps

A master at first did not wait for a step of up to 1 ms, or of up to 3.7 ms if the two regions' margins held it at that moment. We took that to misorder only when many such steps added up. Scripted runs with counters at the edge of their drift showed more:

| the run | misordered by |
|---|---|
| One step of under 1 ms, with sources 10 µs wide, whose margins add up to 0.62 ms | 98 µs |
| One step of 3 ms, with sources 1.7 ms wide that then get narrower, and their margins with them | 267 µs |
| Several steps of 3 ms | 21 µs when first seen, and more with each step |

**The first mend waited for every step over 0.5 ms** ("clock: wait for every step that the narrowest margins do not hold"). A second reader showed that it broke a promise of 0.4.0. No region can prove that it has had so small a step, so such steps piled up even when they were on time.

| the widest cover, ms, five minutes after 60 steps that reach all sources at once | before | waiting for each | holding the largest |
|---|---|---|---|
| 0.7 ms each, with sources 0.1 ms wide | 4.2 | 57 | 5.4 |
| 0.9 ms up and down in turn | 4.2 | 73 | 5.6 |
| 2 ms each, with sources 1 ms wide | 6.9 | over 110, so payments stop | 9.4 |
| 0.9 ms up and down, at only two of a region's five sources | 4.2 | 7.3 | 4.6 |

The last column's counters drift as fast as is allowed, and the others' do not.

**The decision.** Lags that cannot be ruled out are *excused* if they lie within 4 ms, and every region's margin holds the largest of those until an operator settles the masters. That mends the first two runs above, and leaves the third.
The model found two rules that we had not thought of. A region may book an excused step late, and its offset then looks as if it had a newer one. And all regions must widen, since two that lack different steps are as far apart.

| option | why not |
|---|---|
| Keep 1 ms, and widen the least margin to hold it | Every healthy commit across regions would wait 0.8 ms longer. |
| Hold the sum of the excused steps, and wait once it passes 4 ms | Built. We expected steps up and down to cancel. But each is measured with the counter's drift in it, so the sum crept, and the covers were 17 to 67 ms after 60 steps. |
| Forget that sum when a later series of steps is proved | Built. The model showed that a region which is always some steps behind gives the same proof. |
| Add up only the difference between the regions' bookings | Not built. The sums need a common origin across reboots, and miss steps that were undone. |

What was left is a series of such steps, which [a later change](series-of-steps.md) mends in part. Let A see one of 0.4 ms every 10 s. In one run B's sources take them too, within their width, and B takes that for 40 ppm of drift. In the other they do not, and B's counters drift.
The masters see the same until the sum reaches half the round trip between them. Order in the second run would cost the first a cover of as much, and so its reads of under 10 ms.

## Liars in turn

Two strong quorums share an honest master only if the same masters lied to both. With 3f+1 masters, a node that heard none went by its last agreement for 10 s with no wider cover. A scripted run misordered by 6.9 ms, when one liar healed and another began 1.2 s later.
Such a node now adds 40 ms at each end after 1.1 s, as it does with fewer masters. Release 0.4.0 always ordered by its cover, and so did not need those 1.1 s. It too kept a reading for its whole holdover.

That still misordered if the second liar began just as the first had ceased to count, eight polls after its last lie. So in one region the cover now rests only on samples of the last 360 ms, and the 40 ms are added 720 ms after the oldest was asked for.
The other 80 ms are the time in which a later reading could still be lower, which [`turns.pml`](../models/turns.pml) showed to be needed. A healthy node has new samples every 100 ms, and waits no longer for it.

| option | why not |
|---|---|
| Take all four masters' word while they answer | One dead master then brings the weakness back, or costs the cover. |
| Fall back on the cover before the 40 ms | It needs every strong quorum to hold the sources' past, which 3f+1 masters are there to avoid. |
| The same rule for any poll period | At 10 ms no sample is young enough. Under 50 ms a node therefore always orders by the cover, as in 0.4.0. |

## The price

Region A sees a step of 8 ms while B is without its sources for 45 s. In one run B's sources have stepped too, and its counters ran fast. In the other they step next week. Every master sees the same in both, as the paths between regions can make up the difference.
So A must keep both times in its cover in the first run too, for good. It ends with a step that is too large to hide, since sources take their steps in turn, or with `meridian master --settle`.
A region that sets its clocks from afar is blind by half the round trip, and so 30 ms between regions that are 60 ms apart. A leap second is never in doubt. Release 0.4.0 paid nothing here, and misordered in the second run.

The same goes for a step of A's sources that is put back before B has had it. We first let the two count as none, since that looks like a glitch. In seed 1000010794 B then took the first of them unawares. So A now remembers them too.
Many small steps that reach the regions seconds apart also stay in doubt, since B may lack the last few.

## What is impossible

Let the step reach B *first*, during that holdover, and A a minute later. For that minute no master has seen anything. The same readings arise with no step at all, if B's counters run 8 ms slow or fast in 45 s, which is within their 200 ppm.
Order in the one run would take a cover of the whole drift in the other: for good, after every holdover and every reboot of a region, since the step may be any time late. That is [the quorum of regions](order-across-regions.md) by another name.
The same holds between B and a third region while neither hears A. The model's `DEAF` shows it.

Release 0.4.0 survived none of these runs. It promised order only for steps within 5 s, and its own test misordered under a step of 20 ms that every master saw, 15 s late.

## Stops that the sweeps found

| seed | the cause | the rule now |
|---|---|---|
| 21073, 39084 | Masters on sources 14 ms wide booked a step differently, and their quorum was too wide for a node. | They then take their region's offset. |
| 37887, 38929 | Four of seven sources disagreed with three. The four kept their time for a restart, and the three chose another, so neither had five. | A master keeps its source's time only while no more than `liars` contradict it. |
| 23834 | Two masters followed their own clocks and two a far region, and a quorum was three. The first draft of the lags brought this out. | A clock is preferred to a far region only if a quorum will follow it. |
| 252, of the ledger's seeds | A master kept one range of lags for each sign. Steps of +6, −12 and +6 s made those reach down to 1 ms, so any blindness widened the covers, and nodes stopped. | It keeps up to six separate ranges. |
| 3492 and 3388, of the ledger's | Five stairs of 14 or 10 ms were put back. Each step added a source's width to the doubt of the offset, which reached 73 and 62 ms. So every master took itself for blind to the whole flight, and covered it both ways. | The errors of the samples between steps cancel. The doubt of a flight is at most three widths, plus the drift and what the source moved unbooked. `stairs.pml` checks that. |

## Stops that are the price

Two of the ledger's seeds still stop, in the way that the known issues list.

| seed | what the masters held at the stop |
|---|---|
| 476 | Stairs of 13.5 ms did hide, in sources 15.4 ms wide, and were put back in one step of 67 ms. With all sources equal again, one region's offset was −41 ms and the others' −14 ms. Blindness was 46 to 73 ms, with or without the rule above. |
| 3388 | With that rule it outlasts its stairs, but keeps their lags of up to 48 ms, as they were put back. A region then loses power and sets its clocks from afar. It is blind by 53 ms: the distance, and the 41 ms of the blindest master that it follows. Its cover is then 110.1 ms. |

Seed 316 ends by itself. Stairs that were put back had left its covers about 80 ms wide. When a region's masters rebooted, its nodes added 80 ms after 1.1 s, and so refused at once where they would have served for some seconds. The masters were back after the usual 13.5 s.

We have not proved those figures the least that order allows. A master could take the blindness of the best honest master that it follows, which was about 30 ms in 3388. And far samples bound how far the regions are really apart, so a cover need not be much wider than a round trip while they are heard. Neither is built or modelled.
The simulated operator now does what the runbook says. If the cluster has not come to rest 45 s after the last fault, and all sources agree with no step to come, it settles once the masters that say that they await a step.
The limit of 90 s stands. The path is counted as "masters settled by the operator". Seed 3492 needs no operator.
A second reader found that this alone would hide any new stop of the kind. So the test of the seeds fails if any seed but these two needs the operator.

**Checked by** fresh seeds of the masters' world. Those from 1,000,000,000 on draw only steps that one region sees first, beside outages of all kinds.
Before the last fix, 8,000 ordinary ones and 3,000 with trusted disks passed, and one of 4,000 of those failed. After it, 6,300 of those and 2,000 ordinary ones passed.
With the rule for flights of steps, 1,200 ordinary ones and 490 of those passed.
