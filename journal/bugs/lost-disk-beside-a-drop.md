# A disk that was lost during another voter's drop stopped the group for good

**Who found it.** A tester of membership, on real processes. Release 0.3.0 has it too.

**How it showed.** C was dead, and B died just before A proposed to drop C. Both returned, B on an empty disk. The group never had a leader again, although all three nodes were up.

**The cause.** A has the longest log, and does not count the vote of a voter that this drops. So it needs B's. But only a leader, or one of two voters, told an empty node to start a replica.

**The first fix lost transfers.** One of three voters whose log dropped a second started the third as soon as it found that node empty.
A second tester cut A off with its drop, and B and C went on. Then B lost its disk, and C came back on an old one. A started B, was elected by it, and served its old ledger.
Two bad disks of three are beyond the assumptions, but one was plainly empty, and the group used to stop. The model had not allowed the second.

**A second fix** had A start B only on C's pre-vote, which a recovering voter does not give. It held in a model, which had that pre-vote as a state and not as a message.
A third tester held one up for 10 s, from before B lost its disk. A was again elected beside an empty and an old disk, and 23 confirmed transfers were lost.

**It is open,** since both fixes were undone: a stop is better than a loss. A third would have to bind the pre-vote to a poll that A makes after it has heard of B's empty disk.

**Its kin.** The second tester showed two more stops on real processes, each with all nodes up. A write-off of the empty nodes ends them.

- Only C keeps its drop, and A loses its disk. C has the longest log, does not count its own vote, and starts nobody.
- Of five voters, two lose their disks while the drop of a third is in flight. The longest logs need three votes of four, and have two.
  To start the blank replicas would not help, since each needs a report from the other. No fix was tried.

**The tests** are in `crates/sim/tests/membership/drop_in_flight.rs`. Three `known_bug_` tests show the stops, and a fourth test guards against the loss.
