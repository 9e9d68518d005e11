# Two sleepers believed masters that had all gone back

**Found by** older scripts [during the check of 0.5.0](../seeds-of-0.5.0.md#masters-that-all-lie-alike), and again by an outside check.

**How it showed.** Two nodes of six were paused for 10 s and cut off. All masters then lied by −7 s. The two woke, bore each other out, and stamped a transfer 6.2 s below a confirmed one. Release 0.4.0 did not.

**The cause.** A node whose masters contradict its counter took its counter to be wrong. Its only floor was the time that it had proved past, which was 10 s old.

**The fix.** The time by the counter is then a floor too. It ends when a machine without such a floor has a clock that agrees, when a majority of the machines has told its proved times, or when the clock passes it. `ordering/src/setback.rs` and `models/setback.pml` have the rule. No frame changed.

| what ends the floor | result |
|---|---|
| Only time | One counter that jumps by an hour keeps its node out for an hour. |
| Only a majority | The same, on the small side of a partition. |
| An agreeing clock, or all machines but one | Right beside any number of sleepers. But after the masters restart the time below where it would have been, two dead nodes would stop all others. |
| **An agreeing clock, or a majority** | Chosen, since a guard beyond the assumptions should stop no majority within them. |

**The cost.** After its counter has jumped ahead, a node needs one frame from another machine. It asks at its next tick, within 50 ms. A minority whose counters all jump ahead while it is cut off waits until it hears another machine.

**What is left,** all beyond the assumptions: a node that restarts during the lie has no counter to go by, most machines may sleep, and masters may slide back more slowly than counters drift.

**Payments resume when the lie ends.** Nobody had checked that. They do within 15 s, with no change.

**The tests.** `masters_that_all_lie_alike_let_no_sleepers_stamp_too_low` and `counters_that_jump_ahead_together…` in `sim/tests/clocks/step_back.rs`, and `time_resumes_once_all_masters_stop_lying`.
