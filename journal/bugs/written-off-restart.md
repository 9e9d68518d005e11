# Written-off nodes that were started again

**How it showed.** The processes of two nodes of three ended, and an operator wrote them off. The survivor went on with two new nodes. The two were started again within 500 s, elected one of themselves, and spent money that was spent already.
Their messages could also abort the survivor.

**The cause.** Their [marks](../restart-proofs.md) proved their disks, and a proved start was taken for a pause, so it asked nobody. But a write-off may name a node that has no process, and may not name one that is paused. A proof says nothing of what the group did meanwhile.

## The fix

**A proved replica waits for backers** (`replica/proof.rs`). It keeps its incarnation, but recovers until enough voters back it to make a majority with it. A voter backs it if that voter has rejoined.
So does one that is waiting too, if the two were down together for less than 5 s. The command now waits for that long before it asks anything, so it cannot have named both.
The mark remembers when the node was down, over any number of restarts, until all its replicas have rejoined. It may forget [brief absences](brief-restarts.md).

So the first written-off node to come back can be backed only by the survivors, and three rules keep those from doing it:

- One that has taken over does not answer the written-off until its log has removed them. Without this rule, they could rejoin beside it even after a reboot.
- One that has answered another's write-off backs nobody until it has an entry from a later leader.
- To hear of a start ends a replica's view and its life. So a word that was said before that start is refused.

The survivors also drop Raft messages from written-off replicas, and take their reports for "no copy".

The new seeds then found a stop. A written-off replica that had more than the survivor is never erased, so on a node that was still wanted it blocked its successor for ever. It now moves its files into quarantine, where they stay.

**No message aborts a replica** (`replica/vetting.rs`). The Raft library panics at a commit beyond its log, at entries with gaps, at a term of 0, at kinds of message that are meant to be local, and more. We also asserted that a term has one leader.
All such messages are now dropped, logged and counted in `messages_refused`. A seed that has one fails.

## What else was weighed

A write-off could outwait every mark. That would stop a group for over eight minutes in every write-off. It would also be safe only if the nodes stayed down for all that time.

## What it costs

- `release --write-off` takes 5 s longer.
- If most of a group's voters were down together for 5 s or more, and the rest are absent, they wait for those or for an operator. Before, they went on.
- A proved start takes a round of polls. A report has a new field, and the mark has one too.

## What came later

- A `release` of written-off replicas [is refused](release-of-the-written-off.md).
- The node [waits those 5 s itself](write-off-notice.md), for callers of the API.

A learner that takes over beside a surviving voter needs [two more rules](learner-beside-a-voter.md).

## Tests

`models/rejoin.pml` with `PROOFS` finds the old rule with `PROOF_IS_ENOUGH`, and has a planted fault for the first and the third rule. `takeover.pml` has a learner that takes over, and checks the second.
The stories are in `sim/tests/membership/written_off.rs`, from `written_off_nodes_that_prove_their_disks_form_no_second_group` on, and form a second group with `--without backers`. The seeds kill most of a group's voters, write them off, and start them at any moment after.
`cluster/written_off.rs` runs the command. `replica/tests/vetting.rs` sends a replica 900,000 random messages.
