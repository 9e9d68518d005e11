# A move waited for the archive's store

**Who found it.** Independent tests of [the fix for unread copies](copies-of-unread-objects.md), which had caused it.

**How it showed.** While the store was down, a drained node's successor never got its replica. If another voter died meanwhile, the group stayed at two.

**The cause.** Only the removal of the old replica needs the new one's objects. But the leader knew nothing of objects, so the copy itself was held back.

**The fix.** If the store fails, a move's copy is installed unread, and votes. Before any move removes a voter, the leader asks all the others whether they have stored their own objects, and waits until all say so.
`models/archive_moves.pml` shows that one answer would not do. A silent voter is dropped as before.

While the store works, a copy still stores its objects first. Otherwise every move would keep four voters for hours, and four voters in three regions do not outlast the loss of each region.
A node whose own mount or key is wrong still gets no replica by a move, since its source can read what it cannot. `status` now says so.
The first version took any timeout for the store's fault, and an independent test saw a node with a wrong endpoint take the lead. So the source must have failed too, which can take about 90 s if the store hangs: `a_move_to_a_node_that_cannot_reach_the_store…`.

**The cost.** Such a group has four voters until the store is back and the objects are stored. `drain` and `replace` end only then, and the group's next move waits too.
With the archive on, a removal takes one question to each voter, and waits for a silent one until that is dropped. Format 27 has one more question.

**The tests** are `a_moved_replica_votes_while_the_store_is_down…` and `a_move_while_the_store_is_down_fills…`.

**What is left.** Before `upgrade finalize` the leader may run 0.3.0, which removes the old voter at once. So the copy still waits then, as `known_bug_until_an_upgrade_is_final_a_move_waits…` shows. To let it go on could lose history.
