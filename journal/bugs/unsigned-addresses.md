# Whoever passed on an epoch could redirect its new nodes

**Who found it.** The author of [signed epochs](../signed-epochs.md).

**How it showed.** A true epoch with a new node's address changed still had sound signatures. The node that took it never reached its new peer.

**The cause.** Each host may edit its own addresses, so they were left out of the signed history.

**The fix.** A node that is added also gets a record of its first addresses, which is history. A copy that takes the node from the network starts from those, and applies the signed edits. It ignores the sender's.

**The test.** `whoever_passes_on_an_epoch_cannot_redirect_its_new_node`.

**The cost.** An address that was changed by hand, and not by `set`, no longer reaches a host that has yet to hear of that node. Nodes that an earlier release added have no such record.
