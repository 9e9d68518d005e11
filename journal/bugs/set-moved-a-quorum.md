# One `set` of ports stopped all payments

**Found by** an outside check of 0.5.0.

**How it showed.** `set` gave all three running nodes a new port. Payments stopped within 10 s, and a second `set` found no voter.

**The cause.** A process listens at a new address from its next start, but the others call it there at once. No check counted it as lost meanwhile.

**The fix.** `set` takes the moved nodes and masters away from those that answer. It refuses if the voters of epochs, a region's masters or any group would lose a quorum that they have. One or two members can do without none, so they may still move.

**The test.** `set_moves_no_address_that_a_quorum_needs` in `cli/tests/cluster/joining.rs`.
