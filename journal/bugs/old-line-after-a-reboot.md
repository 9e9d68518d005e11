# A follower that had rebooted told too low an old line

**How it showed.** The sources stepped back by 5 s, and a follower rebooted. Within 500 s its leader was put back by 3 s and heard no master, and the sources [stepped back by those 3 s](second-entry-after-a-step.md).
The follower took the leader's second entry in the place of a confirmed transfer.

**The cause.** A node's old line is the highest that it has left. The follower's was from the second step, and the leader's from the first. So the leader's was the higher even after the restore, and neither saw anything amiss.

A first mend had the follower remember the leader's line, which failed once its process had restarted. A review then lost a transfer in two more ways, each by a restored machine's vote.
The peer's old line had expired, after 500 s. Or a jump of its counter had ended its era, and the old line with it, while its mark id stayed.

**The fix** compares no lines, and nothing in it expires. A step back gives the mark a new id, and a lane that hears a new id [meets that peer anew](peer-with-no-old-line.md).
The node that has stepped tells the id in its frames. It holds a peer's frames until that peer names one of those, which it does only once its referees have answered.
Both may have stepped, and neither names a frame that it holds, so the peer also sends the id back. The telling goes on until a frame that names it has been taken, and begins again for each boot of the peer.
So if the meeting is itself undone, the node's frames show that by naming a frame that was never sent. The first mend is gone.

**What it costs.** After a step back, as after one forward, replicas take nothing from each other until the referees have answered, and not at all while those are silent. Frames have two new messages.
A counter that jumps forward looks like such a step, and the meetings made its node's recovery miss its limit. So under our own masters, a step that they have not borne out changes the id a second later.

At first that left a node unguarded for the second if its counter jumped just as the sources stepped back. So the id changes at once if a master's time has lately parted from that master's own counter.
`a_jump_does_not_delay_the_news_of_a_step_back` in `store/src/mark.rs` checks that. No story has lost a transfer there.

**The tests** are `nor_if_the_follower_has_rebooted_since_an_earlier_step` and `nor_if_it_has_rebooted_and_then_restarted` in `crates/sim/tests/membership/second_entries.rs`,
and `a_peer_whose_old_line_has_expired_gets_no_vote_from_a_restored_machine` and `nor_does_a_peer_that_has_lost_its_old_line_and_kept_its_mark` in `meetings.rs`. `models/era.pml` finds such a vote with `IGNORES_PEERS_STEPS`. No model has the hold.
The simulator gave a restored process a new clock if the sources had stepped before its snapshot, which hid these runs. It no longer does in stories, but still does in seeds.
