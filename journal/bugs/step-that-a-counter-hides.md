# A counter hid a step back, and with it an absence

**How it showed.** In the simulator, under stock servers, two voters of three were down for 8 s and were written off. Meanwhile all sources stepped back by 5.4 s, and one machine's counter lost as much.
That counter gained it back in jumps of 90 ms, before the end or after the start, while its peers were cut off. Out of the survivor's reach the two formed a second group.

**The cause.** An absence is [measured by the masters' time](hidden-absence.md), and widened by each step that its node sees. This node saw none, and its [referees](freeze-in-an-absence.md) found that its counter had lost nothing.
So its absence seemed brief. The other's was right, but two absences overlap for no longer than the shorter.

**The fix.** Only one counter may be wrong, so the other node has seen the step, [unless it missed it](step-that-both-missed.md). If its own absence was of 5 s or more, and the time fell back in it, after it or in the 500 s before, it no longer compares dates (`Standing::UNDATED`).
It then backs, and is backed by, only voters that have rejoined or have run on. The time also counts as falling back when it creeps, and when the node's own counter jumps forward.

**What it costs.** Near a step back, two voters that were down in turn beside a dead third wait for it or for its write-off, if one was down for 5 s. The step counts towards that if it came in the absence.
A restart beside a voter that has run on is as quick as before. The mark has one more field, and a report can carry one more value.

**The test** is `nor_does_a_counter_that_hides_a_step_back` in `sim/tests/membership/written_off.rs`. The models have no lengths of time, and are unchanged.
