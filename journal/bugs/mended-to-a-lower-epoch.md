# Mending parted files could leave a group unable to move

**How it showed.** In the simulator, a group followed one of two parted cluster files, and the operator then gave every node the other, which had a lower epoch. The group served, but never moved to where that file wanted it.
The runbook said to wait for `whole` before the next change, so that wait never ended. Its own steps raise the epoch of the file that is given up.

**The cause.** [No leader changes the members by a file that is older than the epoch in its log](wanted-again.md). That rule keeps the search sound, and stays.

**The fix** is in the runbook: the chosen file's epoch is first raised to the other's. It costs nothing.

**The test** is `a_group_that_followed_a_parted_file_moves_once_the_chosen_file_has_as_high_an_epoch` in `crates/sim/tests/membership/ghosts.rs`. It shows the stop, and the way out.
