# A disk that was lost during another voter's drop stopped the group for good

**Who found it.** A tester of membership, on real processes. Release 0.3.0 has it too.

**How it showed.** C was dead, and B died just before A proposed to drop C. Both returned, B on an empty disk. The group never had a leader again, although all three nodes were up.

**The cause.** A has the longest log, and does not count the vote of a voter that this drops. So it needs B's. But only a leader, or one of two voters, told an empty node to start a replica.

**The fix.** One of three voters whose log drops a second now starts the third, as it would once the drop was applied (`vacant` in `replication/src/replica/members.rs`).
The new replica recovers from both other voters, as any old disk does. No leader stands behind it, so it also takes a census, as one of two voters does.
No rule of voting has changed. `models/refill.pml`, which was written after the code, fails without either the second report or the census.

**The cost.** A blank replica that has no leader, and hears of an undecided removal of a voter, now waits for the census too.

**The test** is `a_disk_that_is_lost_while_another_voters_drop_is_in_flight_is_refilled`.
