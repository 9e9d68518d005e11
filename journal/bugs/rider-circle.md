# Two riders that waited for each other

**How it showed.** In a story for the simulator, two transfers stayed undecided for ever, across restarts. Their wallets could not be read again.

**The cause.** A *careful* attempt sends its credits once its debit is claimed, and others may then spend those credits. The claim is not yet in the log, so it can be lost with its leader.
If a late copy of the Prepare then reaches the same node in a later term, the debit is claimed again. It may now *ride* on a transfer that spends its own credit, and each waits for the other.
The guard against this compared the Prepare's stamp with the time at which the leader had taken over. A clock that was behind made an old Prepare look new.

**The fix.** No clock is asked. A careful Prepare names the newest term that its sender knows the participant's group to have begun, and it may ride only in that term.
All copies of a frame go to one node, and that node's earlier terms were over before the frame was sent. Within one term no claim is lost.
A lane learns terms from the announcements of new leaders, and from the votes that say that a debit is claimed.

**The cost.** A careful Prepare and its vote are each 8 bytes longer. If a lane has missed an announcement, its careful debits in that group wait and do not ride, until one of them has been claimed.

**Tests.** `a_late_copy_of_a_lost_claim_does_not_ride_although_its_leaders_clock_is_behind` is in `crates/sim/tests/riders.rs`.
`ride.pml` with `CIRCLE` checks that both transfers end, and finds the circle under the old rule with `TRUSTS_A_CLOCK`.
