# A doubt that never settled spoiled every later step

## How it showed
In the simulator, all time sources stepped while one voter of three was down. The other two stayed `Recovering` and waited for it, although no machine had been restored (seed 920932).
In another run a node gave no timestamp for more than a second after a step (seed 3200116). No answer was wrong.

## The cause
After a step, a node asks its [referees](proof-thrown-away.md) whether its counter has run on like theirs. Until they say yes or no its era is in doubt, and it keeps its old leads to compare with.
A lead that had moved by more than 50 ms, but by no more than drift may explain, counted for neither. With enough of those the doubt stayed open until the leads expired, after 500 s.

Nobody noticed at first, since a leader vouched for the node's replicas. But the node learned no new leads, so it could not be borne out at the next step either.
Its replicas then recovered as from an old disk, and until they did it doubted every frame that told of an old line.

## The fix
Such a lead is now found `Drifted`, if the answer's own round trip cannot account for it. Once too few other leads are left to bear the node out, it gives up the former era and learns its leads anew,
as it does when its referees say no. So no proof is accepted that was refused before. A slow answer still counts for nothing.

## What it costs
A proof is given up that could have been borne out if the counters had drifted together again. A finding in the mark has one more value.
The step at which the counters had parted still costs that node its proof.

## The test
`a_doubt_that_no_referee_can_settle_does_not_spoil_the_next_step`, in `sim/tests/membership/steps_or_restores.rs`.
