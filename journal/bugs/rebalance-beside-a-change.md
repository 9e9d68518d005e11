# `rebalance` called a sound cluster file faulty

**How it showed.** A node was replaced while `meridian rebalance` measured the load. The command exited with 2, as for bad usage, and said that the file was faulty: a group was pinned to a node that was not active. Nothing had been written.

**The cause.** It chose its pins by the file from before the measurement, and applied them to the one from after it.

**The fix.** If the epoch has changed meanwhile, it says so, moves nothing and exits with 1. With `--watch` it already applied them to the file that it had measured.

**The test** is `rebalance_gives_up_what_it_measured_before_a_change`, in `cli/tests/cluster/resizing.rs`. The command reads its cluster file from a pipe there, so the change may take any time.
