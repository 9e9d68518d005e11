# A step forward lost the first question to the referees

**How it showed.** In seed 15402300, under stock servers, three nodes were active in three regions, and a retired one was dead. All sources stepped forward within 275 ms.
One second after the first of them, a node still refused to tell the time.

**The cause.** After a step a node asks its [referees](proof-thrown-away.md) at once whether its counter has lost time. Under stock servers they are its peers, and the question was put in a frame just before the lane's turn.
That turn found the same step, and so dropped all that had yet to leave, as after a restore. The next question came 250 ms later.
The replicas always waited for that. Here the clocks did too, since with a retired node silent they need a [sponsor](old-disk-begins-a-line.md), and a node in doubt is none.

**The fix.** The lane keeps the question, and sends it once the turn has made its break. A question from before a restore does no harm: the mark ignores answers to any that it asked before its doubt began.

**The cost.** None. No rule changes, so no model does.

**The test** is `a_step_forward_costs_a_second_although_the_clocks_wait_for_other_machines` in `sim/tests/clocks/step_downtime.rs`.
