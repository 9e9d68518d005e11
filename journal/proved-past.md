# Time that is proved past

The proof is still made as described here. The margin above it has been replaced: see [two-bounds](two-bounds.md).

## The problem
Two clocks vouch for every timestamp, which helps only while they fail apart. If all time sources step back, every clock follows
and any two agree. A strong read is then stamped below transfers that were confirmed a moment ago, and misses them.

So a node must remember how far time has come, and not answer from below that. The danger is the one in
[fresh-readings](fresh-readings.md): whatever is remembered of a wrong clock does harm long after. A node cannot simply
remember its own highest reading. One jump of an hour would stop it for an hour, and it cannot tell that jump from a step.

## The choice
A lane keeps the highest time that its own clock and another machine's have both shown past. One wrong clock cannot raise the lower of two.

Two that are wrong in turn could, with a slow frame between them. So the other's reading counts only if it names one of our frames
from after our own clock last leapt or refused. Our clock then ran steadily from before that reading was taken until it arrived,
so if both were wrong they were wrong together. `PROVE_ACROSS_LEAP` in `models/gate.pml` shows the fault without this rule.

What is proved lags what has been said, by up to a heartbeat and the time that others take to notice a step. So the bar for stamps
runs on with the lane's counter, for at most 500 ms beyond the proof. A right clock is never below it, so no step has to be detected.
A leap of the counter does not count, so a node that has jumped 40 s is not held up once it is corrected.

A lane that is waiting puts the proof in its frames, since two new nodes could otherwise witness for each other. A node saves it every 200 ms,
with its counter, so that the bar runs on across a restart. The logs are a second source, less the 520 ms by which a logged stamp can be ahead.

## What we tried, and dropped
- **Refusing as soon as the clock is below the bar.** This was built first, and two older tests failed. In both, one node's clock is
  behind, and it used to serve rightly with a witness's stamp. It now refused instead. But safety needs only that no *stamp* is below the
  bar. So such a lane takes its stamps from others and is nobody's witness, and refuses only after half a second.
- **Passing on the bar, and not just the proof.** One fast counter would then have stopped the whole cluster for half a second.
- **The logs alone, with no file.** They know nothing of `Now`, and an idle group's log is old.
- **Making a leader move every strong read above its log.** Transfers are stamped ahead on purpose, so under load reads would chase
  the log for ever. A leader moves a read up only to the bar as it was when its own clock was last in doubt, which then stands still.
- **Moving it up to the proof, and not the bar.** Our own story of this passed at first, by luck. A reply can leave a little above what
  its lane has proved, so the read still missed the last payment. A leader now waits until the bar itself is proved past.
- **Starting 500 ms above what was saved.** A node that restarted at once was then no witness for half a second, and a story in which it
  was the only one left failed. Its counter says how long it was away. After a reboot that is nonsense, and counts as the full 500 ms.
- **Letting every newer proof set the bar afresh.** After a step back of 419 ms, the new time passed an idle lane's proof while that lane was still
  waiting. Its next proof took the slack away, and its `Now` was 3.5 ms too low. The bar of a lane that waits now never falls.
- **A field for the proof in every frame.** A lane that serves says more with its `earliest`, so the two now share one.

## What it costs, and what is left
One byte in a frame, and one small `fdatasync` every 200 ms.

If two machines are ahead at the same moment, all nodes now wait for that time, even if no request was under way. We see no way round it:
to those two, it looks just like a step forward and back. Under load their stamps reached the logs before, with much the same effect.

Two nodes that were both away since before a step, and hear only each other, cannot know of it. Their `Now` can be too low.
