# Machines that were put back to snapshots asked no spare

**How it showed.** In the simulator, a group of A, B and C moved from C to its spare S, and confirmed a transfer that B missed. A and C were put back to snapshots of their running machines, one after the other, and S was cut off.
A, B and C formed a second group without the transfer. Only A was a bad disk among the group's replicas. There were two ways to get there.

- The cluster file had come to want S. B had missed that, and the snapshots held the old file.
- S stood in for C, and no file changed. C came back just in time to commit its own removal, so B knew of S only as a learner.

**The cause.** A machine that is put back sees its time step. A replica that recovered only for that reason asked no spare, if its file wanted just the voters that it knew. That spared a wait after a step of all sources.

**The fix.** The exception is gone. Every search asks the spares.

**What it costs.** After a step of all sources of over 100 ms, a group waits for a spare that is down, as it does for a voter. `meridian release` ends that. This now holds only for a step that [too few referees bear out](proof-thrown-away.md).

**The tests** are the two `reverted_machines_wait_for_*` in `crates/sim/tests/membership/ghosts.rs`. `stand_in.pml` fails with `SEARCH_SKIPS_SPARES`, and never had the exception.
`a_late_frame_is_not_taken_for_a_new_one` counted on the voters' sending nothing more to their spares. It now cuts those links, so the newest proof that the spares hear is older than it was.
