# A series of steps across regions

**Status: replaced by [waiting for far clocks](waiting-for-far-clocks.md).** The code and models are in commit 8153ca31.

**The problem.** [One step of any size](late-steps.md) kept order between regions, however late. A series did not. We knew one kind, and found a second by playing 36 series of different sizes, widths and drifts.
Here A is the region that sees the steps, and the regions are 60 ms apart.

| the run | release 0.4.0's covers | before | now, with the widest cover |
|---|---|---|---|
| 3 ms every 40 s, only at A. Sources are 1.7 ms wide. | misorder from the first step | misorder at the second | in order, 92 ms after 30 steps |
| 0.7 ms every 10 s, only at A. Sources are 10 µs wide. | misorder from the first | misorder at the third | in order, 47 ms after 60 |
| 5 ms every 40 s, **on time**. B's sources are 8 ms wide, so it follows unawares. | never apart for long | misorder at the 14th, and further with each | in order, 67 ms after 40 |
| 0.4 ms every 10 s, only at A. B's sources are 1 ms wide. | misorder from the first | misorder at the fifth | [the same](#what-is-impossible) |

For 0.4.0 we ran its clocks with no ledger. In the third run they part by 3.6 ms at a step, which its ledger waited out. So that run was worse than in 0.4.0, and no seed could draw it: a seed lasts 150 s, and the sum takes minutes to pass the 40 ms that A's cover held.

**The decision.** `series.pml` has the rules.

1. A step that B would have seen is *owed*, and no offset shrinks until B has booked it. B says how large a step can have hidden in its samples. That goes by how far they really moved, which is half of what it called its blindness.
2. If the steps could hide in B, its cover holds A's time wherever its far samples allow that to be. Once they prove that it has left A's time, it books the difference, so the cover stops growing.
3. While B is not heard, A's cover holds the sum of the steps that could hide there. The first draft counted from the cut. The model showed that B can take earlier steps during it.
4. Far samples also bound what a blind region allows for, which keeps a cover from growing with its doubt.

## Sources that wobble

Two earlier mends widened the covers without end under a source that only jumps to and fro. So did our first two drafts. The table has the widest cover in ms, with 100 µs sources and counters that drift by 10 ppm.

| the sources | before | any step is owed until the offsets are level | but not while both regions keep booking | and a wobble is not owed |
|---|---|---|---|---|
| All run 1,000 ppm fast for 200 s. | 6.7 | 85 | 7.1 | 7.1 |
| All jump within 3 ms, twice a second. | 15 | 82 | 16 | 16 |
| Only A's do. | 14 | 32 | 36, and 50 after half an hour | 15 |
| Only A's do, and the counters drift by 200 ppm. | 206 | | 197 | 56 |

Each step is measured with the counter's drift in it, so a wobble's sum creeps, and only absorbing takes that out. A rule that holds absorbing up most of the time therefore fails, however soon it lets go.
Now each turn of a series takes the errors off its sum. A series that has turned is owed only past 4 ms, and margins hold it until then.
The last row needed rule 2 for a master's own errors too. Its first figure is with rule 4 and without rule 1.

| option | why not |
|---|---|
| Tighten the tolerance for like offsets | The errors of two measurements are as large as the step, so 3 ms with sources of 1.7 ms still passes. |
| Keep the lags until B has the step | Swings of over 4 ms then stay in doubt for good, which they did not before. |
| Let go once B has half of the sum | Built. A then absorbed the rest, and B waited for good for steps that A had had. A region that takes two steps in three would also fall behind unnoticed. |
| A gives its offset back when far samples show B ahead | A third region that lacks the steps is then left behind. A's time is the one that does not move. |

## What is impossible

Let A see a step of 0.4 ms every 10 s. In one run B's sources take them too, within bounds that are 1 ms wide, and B's counters gain 40 ppm. In the other they take none, and the counters are right.
`steps_that_another_region_could_miss_look_the_same…` plays both for ten minutes. Every master hears the same from its source and books the same offset, within 5 µs. The regions of the second run are then 24 ms apart, which a shift of the delay between them hides.

So order in the second run takes covers that add up to 24 ms in the first, where nothing is late and nothing is wrong. They could shrink only on an operator's word, and would grow to the round trip between the regions.
That is [the quorum of regions](order-across-regions.md) again, and ends local reads of under 10 ms. What stays listed is therefore a series whose steps another region could each have missed, or whose sum fits in the errors of measuring it.

## The price

Of 12,000 fresh seeds, six [need an operator](seeds-of-0.5.0.md), and two of those did not before. Both have sources over 12 ms wide, and large steps that are put back.

A series that never reaches B widens the covers as it grows, up to about 90 ms, until it arrives or an operator settles the masters.
If its steps could hide in B, they grow to the round trip between the regions. They grow without limit while B is not heard, and payments stop past 110 ms.
Rule 3 goes by what B could miss when it was last heard. If B loses its sources as well, and takes over 40 ms of steps unawares, order is lost until it hears A.
