# A disk that was lost during another voter's drop stopped the group for good

**Who found it.** A tester of membership, on real processes. Release 0.3.0 has it too.

**How it showed.** C was dead, and B died just before A proposed to drop C. Both returned, B on an empty disk. The group never had a leader again, although all three nodes were up.

**The cause.** A has the longest log, and does not count the vote of a voter that this drops. So it needs B's. But only a leader, or one of two voters, told an empty node to start a replica.

**The first fix lost transfers.** One of three voters whose log dropped a second started the third as soon as it found that node empty.
A second tester cut A off with its drop, and B and C went on. Then B lost its disk, and C came back on an old one. A started B, was elected by it, and served its old ledger.
Two bad disks of three are beyond the assumptions, but one was plainly empty, and the group used to stop. The model had not allowed the second.

**The fix.** A candidate starts the third voter only when it gets a pre-vote from the voter that its log drops (`start_third_voter` in `replication/src/replica/members.rs`).
A voter whose disk may be old gives no pre-vote until every other has reported, so beside an empty disk it gives none.
The new replica recovers from both other voters, as any old disk does. No leader stands behind it, so it also takes a census, as one of two voters does.
No rule of voting has changed. `models/refill.pml` fails without the pre-vote, the second report or the census.

**The cost.** A blank replica that has no leader, and hears of an undecided removal of a voter, now waits for the census too.
If one voter has an empty disk and another has rebooted, the group waits for the operator, as it does with no drop in flight.

**What is left.** The second tester showed two more stops on real processes, each with all nodes up. A write-off of the empty nodes ends them.

- Only C keeps its drop, and A loses its disk. C has the longest log, does not count its own vote, and starts nobody.
  C could start A on B's pre-vote. That was not tested, and is left out, since the first widening of this rule lost transfers.
- Of five voters, two lose their disks while the drop of a third is in flight. The longest logs need three votes of four, and have two.
  To start the blank replicas would not help, since each needs a report from the other. No fix was tried.

**The tests** are in `crates/sim/tests/membership/drop_in_flight.rs`. Its two `known_bug_` tests show what is left.
