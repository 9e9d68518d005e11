# A survivor that was written off in turn came back and led

**How it showed.** Two voters of three were written off, and the third took over and went down. The two were started with their data, it was written off in turn, and they confirmed transfers.
Then it was started with its data. It led beside them, or in their place, in four cases:

- One of the two restarted while it was up. No fault of a clock was needed.
- The second write-off was made while the clocks refused, as they do for a while after a step.
- The sources had stepped back between the two write-offs.
- The same, and it had gone down before its log had removed anyone.

**The cause.** Only the survivor looked for a later write-off, and only by a higher term. A write-off takes its term from the time, and took none from a clock that refused.
And the two took the survivor's report for the group's latest word, since it had the last change of members. They moved their copies aside, and then had nothing to keep it waiting with.
A machine that is [alone](write-off-on-a-lone-machine.md) was never such a case: its clock reads on, and only does not serve.

## The fix

A write-off goes by the last reading and the counter, which every replica that can end its recovery has.

No rule can order two write-offs across a step back, since those that make the second may have been down throughout the first. So two logs that have each skipped terms unknown to the other have *parted*, whichever term is higher (`has_parted_from` in `replica/salvage.rs`).
Neither replica takes the other's report. The side that is running goes on, and the other never rejoins. Nor does a leader vouch for a replica whose log ends in a later term than its own.

## What it costs

To each side the other is silent, although it is up. So a voter that restarts waits as it does beside a node that is down, and if both sides have restarted, neither serves.
The operator empties the folder of the side that was written off last, and repeats that write-off if the group still has no leader.

The same wait can come with no second history: a replica returns with a copy from between two write-offs that changed no member, the others have compacted that part of their logs, and all restart together.

After a step back, only chance keeps the terms of two write-offs apart. They would have to be made within about 0.1 s of one reading of the time, or both [while the time is below an earlier write-off's](skips-from-one-term.md).

## What is left

The first survivor, started with its data, can keep a third node from being filled. Both sides have added that node again, each under an id of its own, and a blank replica has no log by which to tell the sides apart.
If the first survivor's id for it is the higher, it takes that from the report. Its leader does not know that id, so it is dropped and started again, five times a second.
Real processes showed it [after a takeover under a former id](survivor-under-a-new-id.md), but it does not need one.

The group serves from one copy meanwhile, and stops if that node restarts. To empty the first survivor's folder ends the wait. To write off the second survivor instead loses what that has confirmed.
No mend was tried. The test is `known_bug_a_survivor_that_was_written_off_in_turn_keeps_an_empty_node_from_being_filled` in `crates/sim/tests/membership/former_ids.rs`.

## Tests

They are in `crates/sim/tests/membership/written_off.rs`, from `a_write_off_without_a_clock_takes_a_higher_term_than_an_earlier_one` on. No model has two write-offs that part.
