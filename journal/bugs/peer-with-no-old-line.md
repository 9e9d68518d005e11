# A peer that knew of no old line got a restored machine's vote

**How it showed.** A machine was put back to a snapshot, the sources stepped back by as much, and the machine heard no master. A peer that has taken such a step [tells of the old line](proof-thrown-away.md), which gives the restore away.
This peer had missed both the step and the step forward that it undid. Its frames were on time, so it got the vote, and a confirmed transfer was lost.
That was guarded against for 500 s after the step forward, but not later, nor once the machine's process had restarted. Nor was it under stock NTP servers. A peer that had rebooted on the lower line did the same harm.

**The cause.** A lane trusted a peer's clock without knowing that the two had ever been on one line.

**The fix.** A lane *meets* each peer: from that peer's first frame that is on time, its replicas take nothing from it until the referees have answered a later question, and have shown no restore.
It does so anew after its own start, after a step forward, and when the peer's greeting names a new mark. A peer that was met before the snapshot is either still on that line, or knows it as its old one.
Late frames need [a meeting too](meeting-a-peer.md). As many referees will do as must after a pause, and their answers may be slow. A lane whose replicas are waiting for the referees anyway meets its peers at once.
Under stock servers a single peer that remembers a higher tally now ends the era, since peers do not lie.

**The cost.** A node that has rebooted is heard up to 100 ms and a round trip later. Under stock servers it is 250 ms, or 500 while half of the peers are silent. So is any node by a lane that it has never spoken to. While a node's referees are silent, its replicas take nothing from such peers. If its masters keep its clock right for 5 s meanwhile, they recover.
A greeting has four more bytes.

## What is left

- The referees may [have nothing to compare with](new-referees.md), which lost a transfer under stock servers. That has been mended.
- A peer that was met while the node had no time, or while its era was in doubt, was not borne out. That matters if the snapshot is from just then, and the replicas had already rejoined by a leader's word. A [restart after the restore](restart-after-a-hidden-restore.md) has been mended.

**The tests** are `a_step_back_that_its_peer_has_missed_hides_no_restore_from_a_deaf_machine`, the `nor_` tests that follow it, and `a_rebooted_node_is_met_although_masters_are_dead_or_slow` in `sim/tests/membership/steps_or_restores.rs`.
`models/era.pml` finds the loss with `TRUSTS_STRANGERS`.
