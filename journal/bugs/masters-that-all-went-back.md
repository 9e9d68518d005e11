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

**The first fix weakened a promise.** The floor also made the clock refuse, and kept it from being a witness. So after a jump ahead a node needed a frame from another machine, where one poll was promised.
Now the floor binds only the stamp that the node takes as a front. Its witness's answer is the frame that ends it. As a witness it answers at once, since a front with a setback of its own takes no stamp from that. One jump then costs nothing more.

**Two jumps cannot be told from the lie.** Six machines, of which X and Y are cut off from the rest. Both last read their clocks at time 0.

| | X's and Y's counters when they wake | the masters then say | the others have confirmed |
|---|---|---|---|
| Both sleep for 3 s, and their counters jump by 7 s. | 10 s | 3 s, truly | up to 3 s |
| Both sleep for 10 s, and all masters lie by −7 s. | 10 s | 3 s | up to 10 s |

Every reading and message of X and Y is the same in both runs, since liars can say whatever honest masters would. The system clock follows the counter, so it is no evidence. In the first run they should stamp 3 s at once, and in the second that misorders.
Order comes first, so they wait for a third machine, or for the time by their counters. That is an open bug: `known_bug_two_counters_that_jump_ahead_in_a_cut_off_minority_stop_it`.

**What is left,** all beyond the assumptions: a node that restarts during the lie has no counter to go by, most machines may sleep, and masters may slide back more slowly than counters drift.

**Payments resume when the lie ends.** Nobody had checked that. They do within 15 s, with no change.

**The tests.** `masters_that_all_lie_alike_let_no_sleepers_stamp_too_low`, `counters_that_jump_ahead_together…`, `a_clock_that_has_jumped_ahead…` and `a_witness_whose_counter_has_jumped…` in `sim/tests/clocks/step_back.rs`, and `time_resumes_once_all_masters_stop_lying`.
