# A drain was refused although its successors had just been started

**Who found it.** A tester of the latest fixes.

**How it showed.** On a cluster made by `up`, `add-node --count 3 --no-wait` and then at once `drain node0 node1 node2` failed with "start node3, node4, node5 first". With 0.3.0 it works.
After a write-off, the same refusal advised starting the nodes that were written off.

**The cause.** [The check that a node is left to call](no-node-left-to-call.md) asked each node once, and a node that has been started does not listen at once. Its advice named every silent node.

**The fix.** A change that would be refused asks again, and goes on as soon as enough nodes answer. It waits for up to two minutes while it sees a process of one of them beside its cluster file, and otherwise for 10 s, since they may be starting on other hosts.
Only an answer lets it go on. If only nodes that were written off are left, it advises replacing them.

**The cost.** A refusal comes 10 s later. A node on another host that takes longer to listen still gets the drain refused, with nothing changed.

**The tests** are `a_drain_waits_for_successors_that_have_just_been_started` and `a_refused_change_does_not_advise_starting_nodes_that_were_written_off`.
