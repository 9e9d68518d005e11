# After any write-off, sound cursors were refused for ever

**Who found it.** An independent test of [the fix to the rows' cursors](row-cursors-from-lost-history.md), which had caused it.

**How it showed.** Long after a write-off, a cursor that 0.3.0 had just given a row got `HISTORY_LOST`. So did a statement's cursor in a journal or in another group's statement, and the feed called it another partition's.

**The cause.** A cursor without a digest counted as one that knew of no loss in any group. And a digest of one group's losses was compared with those of all the groups that were read.

**The fix.** A row's cursor above a loss names the groups that were read, and only their losses count. From format 27, so does every statement's once any group has been written off.
A statement's is marked, and starts any partition of this release's feed. Naming the groups in every cursor was tried, and 0.3.0's feed then refused sound ones during an upgrade.

A cursor of 0.3.0 is only a position. So each group with a loss below it is asked whether its lost history can have reached that time. It says no on either of two proofs, which logs of 0.3.0 have too:

- Its sums began again before that time. They do so above all that it has lost.
- It has a decision from a term after the write-off, earlier by more than a request can wait. That serves a lone group, and one with several write-offs.

The question is an empty page of the feed from the last position. Before `upgrade finalize` a node asks only its own replicas that, and takes all the losses of any other.

**The cost.** Such a cursor has 89 characters, as the feed's has.

**The tests** are `a_cursor_of_release_0_3_0_is_refused_only_if_it_can_be_from_a_lost_history` and `a_statements_cursor_from_after_a_write_off_starts_a_journal`.

**What is left.** A node still refuses a cursor of 0.3.0 if neither proof holds. That is so if its row is from the first 2 s after a write-off (6 s for a lone group), or if a group decided nothing between one write-off and the cursor and has had another since.
The log does not say more exactly when the write-off was. Until `upgrade finalize`, so does a node that has no replica of a group that was written off.
The test is `known_bug_a_cursor_of_release_0_3_0_from_just_after_a_write_off_is_refused`.
