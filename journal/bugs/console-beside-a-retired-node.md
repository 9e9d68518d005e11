# Consoles raised false alarms beside a retired node

**Who found it.** An independent test, on real processes.

**How it showed.** After a plain `drain`, `status` said that every group was whole. But until the drained node was stopped:

- Its own console said that no shard could commit, and advised the steps that lead to a write-off.
- The others' consoles said that a node was not serving.

And if a successor had a dead node's address, the console listed both for good, and counted 402 transfers where there were 300.

**The cause.** The console asked every node that the file had ever listed, and showed any retired one that answered. Unlike `status`, it checked neither for a revocation nor who had answered.
A revoked node is refused by all the others, so to it they looked dead.

**The fix.** The console's client [calls no revoked node](old-keys.md). An answer counts only if it has that node's name. A revoked node's console says that it is revoked, and shows nothing else.

**The cost.** A console no longer shows whether a revoked node still runs.

**The tests** are `no_console_shows_a_revoked_node_and_its_own_says_why_it_sees_nothing` and `a_console_does_not_take_one_nodes_answer_for_a_retired_ones`.
