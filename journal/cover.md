# Keeping order across a step that no clock sees

**The problem.** The sources may step up to 5 s apart. A step that is smaller than a clock's interval overlaps the old line, so nothing shows it.
One region then served the new line and another the old, and [timestamps were out of order](bugs/step-that-no-clock-sees.md) by up to the step.

**The decision.** The ledger uses the hull of all that its clock has agreed on in the last 6.9 s, each aged by 200 ppm. That is 5 s, two windows of samples and three polls.
`models/cover.pml` was written first. It holds if the sources meet after at most 5 s apart, and also if one region takes every step 5 s after the other, without their ever meeting.

| option | why not |
|---|---|
| See smaller steps | A counter may drift 1 ms in 5 s. A step of that size, in stairs, looks exactly like drift. |
| A doubt from messages, always | It adds a round trip between regions to every request. |
| No aging, or half of it on each side | Each counter's drift can hide a step of its own sources. The model catches `NOT_AGED`. Half was rejected on paper. |
| Aging by the clock's own drift | That is 900 ppm under the references, or 6 ms on each side. It is not needed: the common line is carried on at a perfect rate, whatever the sources' own is. |
| Counting the cover in the error bound | A clock with an honest bound of 9 ms would refuse for good, and one wide agreement would stop a node for 7 s. |
| Waiting out the cover at the front, as with a doubt | The wait would not overlap replication, and a witness's reading would not be covered. |

**What it costs.** An interval is about 2.8 ms wider, and commit-wait about as much longer. In three runs each, a lone caller's median went from 1.2–1.3 ms to 3.6–3.8 ms.
At 120,000 a second, transfers' went from 5.2–6.3 ms to 6.3–6.5 ms, and reads' from 4.3–5.6 ms to 6.3–6.4 ms. The CPU did not change. That build had other fixes too, so this one was not timed alone. A wide agreement lengthens commit-wait for 7 s, where it did so only while it lasted.
One wrong clock can put a stamp 80 ms ahead, where it could put one 40 ms ahead.

**What is left.** A cover holds only the lines that its clock has heard of. [A clock that hears no master](bugs/deaf-clocks.md) therefore waits out a doubt. [Sources that stay apart](bugs/sources-that-are-wrong.md) are not mended.
