# A learner took commits that were given up along to a higher id

**How it showed.** A learner was written off with commits that the survivor lacked, among them the one that added it. The survivor added its node again under a higher id.
The learner came back and went on under that id, with a book from the history that had been given up.

**The cause.** A replica kept its id only if the list of those written off named it, and the survivor had never heard of this one.
The simulator missed it, because it let a node that was written off apply such commits under any id.

**The fix.** A replica takes no new id while a report shows a write-off that gave up the end of its log. It goes into quarantine instead, where its files stay. That costs one copy.
The simulator now excuses such commits only under the ids that the node had before the write-off.

**The test** is `what_was_given_up_is_not_taken_along_to_any_new_id` in `crates/sim/tests/membership/filling.rs`.
