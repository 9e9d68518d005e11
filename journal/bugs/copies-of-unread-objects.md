# Copies put unread names in the place of sound history

**Who found it.** An independent test of [the archive's copies](../archive-copies.md) found the first three. The last was left open by that design.

| how it showed | cause |
|---|---|
| One object of the leader's was bad, and both followers were drained. A confirmed transfer could never be read again. | The new replicas took the leader's stubs, and the sound ones were erased before anybody read the object. Only the command waited for that. |
| A node returned beside a leader with a bad object, and nothing was ever repaired. | It refused the leader's copy after each round. Those rounds counted as progress, so it never asked the follower. The leader mends only among three voters. |
| A node returned while S3 was down, and did not get its copy for hours. | The S3 client gave up before our timeout did, so the outage passed for a bad object, which is read 32 times. |
| While the store was down, copies could replace both followers' history. | A copy that could not be checked was taken. |

**The fix** is in `store/src/book/replacing.rs`, and `models/archive_moves.pml` checks its rules.

- A copy that replaces sound history is installed only once the node has stored its objects again. That history is the node's own, or any voter's if the source says that a move is under way.
- A copy that only adds a replica, as for an empty disk or a dead node, needs no store.
- While the store is down, a replica that has fallen behind takes a copy if a third voter has its history in other objects. It announces that first, so that two never rely on each other.
- A source with a bad object is refused before the next round, so the copy turns to a follower.
- Only our own timeout ends a request to a server that is down.

The model showed that reading the objects is not enough, since the old replicas are erased before the new ones have stored theirs. It also showed that a third voter counts only while no move is under way.
Holding back the promotion would have needed a new field in every replica's report. Refusing every copy during an outage would have left groups with two voters.

**The cost,** reasoned and not measured. A moved replica votes only after its whole archive has been read and written, and takes one of its node's three places for copies meanwhile. A move waits while the store is down, and so does the second of two replicas that have fallen behind.
A move also waits for an object that no replica can read, until the old node is stopped. Before `upgrade finalize`, the objects are only read.
A source of 0.3.0 cannot say whether a move is under way, so its copy counts as one if the group has ever moved.

**The tests** are `a_move_of_two_replicas_does_not_spread…`, `a_copy_with_a_bad_object…`, `a_read_from_a_server_that_is_down…` and `while_the_store_is_down_no_copy_replaces…`.

**Later.** A move [no longer waits](moves-waited-for-the-store.md) for a store that is down.
