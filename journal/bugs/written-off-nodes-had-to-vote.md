# `replace` needed the vote of a node that was written off

**Who found it.** Two independent tests of the runbook, on real processes.

**How it showed.** Most nodes are lost and written off. One had been dropped before, or had never had a replica. `replace` is refused for want of its vote, and the runbook says to write it off.

**The cause.** The command learned who was written off from the groups' logs, which name only their members.

**The fix.** It goes by the write-offs in the cluster file, which have every name. A silent node that one names need not vote while a group of that write-off is short of two voters.
Nor need it once another of the named has been retired and none answers, since the group may have grown before the last is replaced. A node that votes in one of those groups always counts.

**The test** is `written_off_nodes_that_were_no_members_are_replaced_without_their_votes`.
