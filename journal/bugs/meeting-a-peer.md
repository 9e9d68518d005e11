# Three faults in how a lane meets a peer

A lane hears a peer that it [has not met on its line](peer-with-no-old-line.md) only once its referees have answered. A review found three faults in that rule, all without real processes.

**A slow link got round it.** Only a frame that was on time began a meeting. Behind a link of 130 ms the peer's frames were all late, its masters bore them out, and a restored machine gave its vote. A confirmed transfer was lost.
The lane now remembers how late a peer's frames were when it met that peer. One that is over 100 ms less late begins a new meeting, since that is what a restore does to the frames of a peer on a lower line. Until it ends, late frames are held.
That costs a slow link one wait for the referees at its first use. No model has slow links. By argument, a link that slows by just the undone time, at the restore, still hides it.

**A peer whose counter had jumped forward stayed a stranger.** With three machines under stock servers, one referee cannot outvote the other, so the old lead stood for 500 s and seemed to show lost time.
If the third node died meanwhile and a process restarted, that process could not meet its one peer. It gave up its proof after 5 s, and the group stopped.
Once as many other referees as a meeting needs have found the counter sound, the jump is now allowed for in meetings. It still bears out no step. The mark's record has grown to 1,280 bytes.

**A meeting that had ended could count as overdue.** It was closed only by the peer's next frame. If that came over 5 s later, just as the referees were being asked anew, the lane's replicas recovered at once.
That takes other referees in a new cluster file, or a short pause under stock servers with `clock_poll_ms` above its default. Meetings are now closed before the answers are dropped.

**The tests** are `nor_if_the_peer_is_behind_a_slow_link` and `under_stock_servers_a_peer_whose_counter_has_jumped_is_met_beside_a_dead_node` in `sim/tests/membership/steps_or_restores.rs`,
`a_peer_whose_jump_was_forgiven_still_shows_a_later_restore` in `store/src/referees.rs`, and `a_peer_that_spoke_once_long_ago_stays_met_while_the_referees_are_asked_anew` in `engine/src/replica/tests/starts.rs`.
