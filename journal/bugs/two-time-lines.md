# Two time lines served at once

## How it showed
All time sources can step together, as at a leap second. Each clock then pauses for 400 ms, and used to serve again with any one other machine as its witness.
So order rested on every other node noticing the step in time, and on no two nodes being unaware of how far time had come. Nine reviews each patched one more case. These were left:

- The sources stepped forward and back while two nodes were cut off and restarted. They confirmed a transfer 3.4 s below an earlier one.
- One region's masters stepped late, or died during the step. With a step of 30 ms and 80 ms between regions, most strong reads were stale, although no node was cut off.
- Two nodes slept through a step, woke together and vouched for each other on the old line.
- Two nodes that had been down served from below a step back. A strong statement was complete with none of ten transfers, and an open wallet did not exist.

## The cause
It is the same in all four. Two machines were enough to serve a line, and nothing made sure that no other two served another.

## The fix
A clock that has started, stepped or resynchronised serves only once other machines bear it out. It needs two that already serve, or all machines but one, or a majority of every group
that has waited until the missing clocks must have stopped. design.md has the rules, `engine/src/lane/joining.rs` the code, and `models/joining.pml` the model.
The check only ever refuses more, so the older defences stay behind it.

We tried to let two machines that serve end a clock's pause early, so that a jump of one counter would stay as cheap as it was. The model found a wrong order with that, and it is now a planted fault.

The clock has one new rule too. While as many masters as may lie have just left its line, a master that misses a round counts for nothing. It may have died just before it would have stepped.

A lease on numbered lines in one group's log would need no assumption about holdover. We did not build it, since every answer would then depend on that group.

## What it costs
A request costs nothing more, and neither does a lost node or region. A start or a step can now take much longer, and [promises-in-detail.md](../../docs/promises-in-detail.md#the-sources-of-time) has the table.
With two machines missing it takes about 18 s under the references, and a minute under real servers. If a group lacks a majority too, every node waits for an operator.
A counter that jumps always costs its node the pause. A retired node refuses after 300 ms without its masters.
Two liars and a lost packet, within 400 ms of the first lie, make a clock refuse for up to a poll.

There are two new messages between lanes, and a new reason for a refusal, `CLOCK_NOT_JOINED`.

## The tests
`sim/tests/clocks/joining.rs` has a story for each case, and for each way to join. The first three cases are `a_restart_after_a_brief_step_forward_confirms_no_transfer_below_an_earlier_one`,
`a_step_that_hides_in_the_round_trip_between_regions_is_waited_out` and `what_two_sleepers_say_on_waking_is_below_every_later_answer`. `blind.rs` beside it has the last, from `a_strong_statement_journal_and_audit_have_every_confirmed_transfer` on. `what_late_masters_said_during_a_step_does_not_hide_it` in `clock/tests/clock/promises.rs` shows the clock's rule.
The older stories in `sim/tests/clocks/bar.rs` demanded an answer from two nodes that were cut off. They are now played twice. Without joining they demand what they did.
With it they demand a refusal, mend the cuts and check the order. Every eighth seed steps any masters at any moment while sets of nodes are away, and about one of those in twenty fails `--without joining`.
