# A survivor waited for the vote of its own former self

**How it showed.** With real processes. Two of three voters were written off, and the survivor added their nodes again as learners. One came back and went on under its new id, with the same files. The survivor was lost before it had sent that one an entry.
No write-off could then start the group, although that copy was up and sound. If the lost returned, they waited for it too. No answer was wrong.

**The cause.** The learner's log still listed its former id as a voter. A takeover leaves out only the members on the named nodes, so it needed two votes: its own, and the former id's. Meanwhile it ignored the polls of those that it had left out.
Two such learners were stuck sooner. Each missed the other's former id, and could not be told that a node which shows a copy is lost.

**The fix.** A replica that is told of a write-off first goes back to its node's former id, if its own log and the newest members that it hears of both count that as a voter, and the latter lack its present id (`take_former_id` in `engine/src/replica/leaving.rs`).
It refuses that word, and recovers. Under that id it is an old disk like any other: it must hear every voter or be told again, and it takes the new id once more if a report shows it. The next write-off is an ordinary takeover by a voter.

It could instead have written off its former id along with the lost. But the log would then hold two voters on one node for a while, and two such learners would still be stuck.

It has forgotten how often the former id had started, so it counts its starts on from 65,536. When it began from 1, a node that came back with its data knew of a later start, and made the new leader recover and wait for the lost.
If it goes back to one id twice, that can still happen, and takes one more write-off.

**What it costs.** The write-off must be said again. The first command exits with 1, and says to try again.
The first survivor has then been [written off in turn](written-off-in-turn.md#what-is-left). Started with its data it may wait for ever, and keep the third node from being filled, until its folder is emptied. The group serves meanwhile.

**The tests** are in `sim/tests/membership/former_ids.rs`, first `a_new_learner_that_has_had_no_entry_can_be_the_next_survivor`. No model has this case: `takeover.pml` has no ids and one write-off, and in `new_id.pml` the node never takes over.
