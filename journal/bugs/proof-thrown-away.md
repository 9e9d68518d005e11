# A good proof that was thrown away

A node's [mark](../restart-proofs.md) proves that its disk is not old. Twice a good one was given up, and groups that had a voter down then waited for an operator, although no byte was lost.

## Masters that were silent at a start

**How it showed.** The process of a node restarted while the time masters were silent for 2 s. A start gave its clock one second. With no time by which to judge its mark, it wrote a new era over it.

**The fix.** The start keeps the mark as it is, and the first reading that has a time judges it, [as any later one does](snapshot-then-restart.md). Until then the replicas recover, and do not use the proof.
One that can rejoin without it, because a leader vouches for it or every voter answers, does so in a new incarnation. That costs nothing.

## A step of the sources

**How it showed.** All sources stepped by over 100 ms while a voter or a spare was down, or a region was lost. Every replica recovered, and waited for the absent one. With all nodes up, every group still had to elect anew.

**The cause.** A node compared its counter only with the time. A step forward by 3 s and a restore that undoes 3 s then read the same.

**The fix.** A restore sets one counter back against all others, and a step moves none. So a node keeps asking its *referees* for their counters, and its mark holds how far each was ahead of its own.

- The referees are its masters on other machines, ten times a second. It takes more of them than may lie, and at least two.
- Stock NTP servers do not tell their counters. The referees are then up to eight peers on other machines, from all regions, four times a second. It takes half of them, and at least two.
- A lead that has moved is noted only from a referee that tells the same time as the node. A machine that has just been restored so learns no new ones.

When the counter and the time part, there are three cases.

1. Enough referees have already told the new time, with their leads unchanged. Nothing happens to the replicas. This is the usual case under our own masters, since a clock pauses for four polls after a step.
2. Otherwise a new era begins, and the mark remembers the former one. A replica that had lost nothing steps down, and neither votes nor acknowledges. If enough referees find the leads unchanged, it comes back in its old incarnation,
   as after a proved restart. That also covers a process that was down during the step, and any number of steps.
3. If enough find otherwise, it recovers as from an old disk. With no verdict after a second it may also do that, once every voter has answered or a leader has vouched for it.

**A step back can hide a restore** from the restored machine's clock, and its peers no longer wait for every voter. Two rules cover that. Referees that tell the node's own time, but find that its counter has lost some, end its era.
And for 500 s after a step back, frames also say when they left on the old line. A lane that is behind that line takes nothing from them for its replicas, until its referees have borne it out. If they have not after a second, the replicas recover.
That verdict stands for the rest of the era. In seed 77580 a later answer that said nothing took it back, and a group with a voter down stopped. `a_node_that_was_borne_out_against_an_old_line_stays_so_after_a_pause` plays that.

**One peer is not enough.** It may have been frozen for as long as the node was put back, as can happen on one host. `a_freeze_of_its_peer_for_as_long_does_not_pass_a_restore_off_as_a_step` plays that.

**What it costs.** Each node sends each master ten more datagrams a second, or each of eight peers four more messages. Frames are ten bytes longer for 500 s after a step back. The mark's record grew to 1 KiB, and has since doubled.
Under stock servers a step still costs each group [an election](elections-after-a-step.md).

## What is left

- **Too few referees.** Of three machines one is down, and the masters are stock servers or run on those same machines. In one run the sources step forward by 3 s. In the other one machine is put back by 3 s, and the second is frozen for 3 s.
  Both read the same in both runs, so they wait for the third machine or for `meridian release`.
- A machine that is restored while enough of its referees are restored or frozen by the same amount takes that for a step. So do not put most of a region's masters on one host.
- A replica that was still catching up when its era fell into doubt starts its recovery again, and needs a leader or every voter.
- A freeze or a jump of a node's own counter still makes it recover, so beside a dead voter its group waits for that voter or for `meridian release`. The [tally](counter-set-forward.md) cannot spare it that.
  In one run B is frozen for 3 s, and A dies. In the other B reaches only A for 3 s, they confirm a transfer, A dies, and B is put back. B, C and the masters read the same in both. So they do if A comes back with an empty disk: `known_bug_a_freeze_beside_a_lost_disk_stops_the_group`.
- A freeze of 50 to 100 ms can cost the proof too, up to a minute later. All referees find the node behind, so none is outvoted, and no lead is renewed until a drift of one in a thousand could explain the loss.
  What the counters part by meanwhile is added to it, and so is the error of a slow answer. In seed 16206330 a freeze of 72 ms came to over 100 for two peers, of which one had a fast counter and one was just starting.
  `known_bug_a_short_freeze_and_some_drift_wait_for_a_dead_voter` in `old_marks.rs` has 90 ms and healthy counters, and `release` ends its wait. Renewing the leads sooner was not tried.
- Leads are compared to within 50 ms and half their round trips. Across regions, a step could so hide a restore of up to 300 ms. A process that was down while two counters drifted apart by more than 50 ms cannot be borne out.
- A peer that has missed the step [has no old line to tell](peer-with-no-old-line.md), so it is met first.

## Tests

`models/era.pml` has the rules. The stories are in `sim/tests/membership/steps_or_restores.rs`, with a voter down, a region lost, stock servers, and restores that coincide with steps.
`a_proof_is_kept_until_the_node_can_tell_the_time` is in `snapshots.rs`. The seeds that step the sources end with steps while a node is down, and demand progress with no operator.
`cluster/marks.rs` pauses and steps real masters, and steps chronyd with a region lost.
