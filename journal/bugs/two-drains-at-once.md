# Two drains at once both passed their checks

**Who found it.** A tester of the latest fixes.

**How it showed.** Five nodes had three successors that were not started. Two drains from one folder retired one node and the other four. Both succeeded, and [new clients had no node to call](no-node-left-to-call.md).

**The cause.** Each command checked its change before it took the folder's lock. The second then made it on top of the first one's epoch, unchecked. By reading, the check of room had the same gap.

**The fix.** Whenever a change is to follow another epoch than it was checked against, the nodes are asked again and all checks are repeated, under the lock.

**The cost.** One more round of questions, for the command that comes second.

**The test** is `of_two_drains_at_once_that_leave_no_node_to_call_one_is_refused`. No test races the check of room, which is repeated in the same place.
