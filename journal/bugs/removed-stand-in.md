# A stand-in that had been removed voted again

**How it showed.** S stood in for C in a group with A and B. While A was down, C came home, S was removed, and a transfer was confirmed. B and S came back from backups, A came back on its own disk, and C was paused.
After five seconds the three served, and a strong read missed the transfer. No operator had changed anything.

**The cause** was the limit of time in [the missed move](missed-move.md). Going home is a move to a node that the file wants.

**The fix** is the same: the three wait for C however long it takes.

**A fix that was not taken.** The leader could keep S until every other voter knows that C is back. A healed group could then restart without C. But once B has been stood in for too, old disks on A, B and S look just like that restart, with only one bad disk among the present voters.

**What it costs.** If most of a healed group's voters restart together, they wait for its missing node, or for [an operator](release-of-the-written-off.md). So a power cut needs an operator until a dead node has been replaced or drained.
One restart beside two healthy voters waits for nobody, since their leader vouches for it.

**The test** is `a_stand_in_that_was_removed_waits_for_the_node_that_came_home` in `crates/sim/tests/membership/searches.rs`. `a_healed_group_outlives_another_lost_disk_and_a_restart_of_all` demanded the old choice, and now has the wait and the release.
