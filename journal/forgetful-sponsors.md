# A sponsor that forgets lets the time go back

Retired nodes [go on telling the time](successors-not-started.md) while every other node says that it has never let their successors in. The successors then count as having saved that time.
Each story here has all old nodes retired, and ends with their stop and a step of all sources back by 20 s. The successors then answer `Now` from below what the old nodes had told.

## A sponsor that was restored: fixed

**How it showed.** An old node let three successors in, and they stopped. Its machine was put back to a snapshot of its memory, and the old nodes served for 30 s more.

**The cause.** Whom a node has met is only in its memory. A restart was allowed for, but a restore was not.

**The fix.** A clock that finds that it has lost time begins a new run. After a new run a node no longer says of anyone that it has not met them (`watch_run` in `engine/src/lane/joining.rs`).
That includes nodes that it hears of later, since the snapshot may be from before they were added.

**What it costs.** A step of the sources or a long freeze begins a new run too. Until that node restarts, draining every old node stops payments until two successors run.

**The test** is `a_restored_sponsor_does_not_say_that_it_has_let_nobody_in` in `sim/tests/clocks/support.rs`. `models/sponsor.pml` has the rule as it has it for a restart.

## A sponsor that has lost its disk: open

Both tests are in `sim/tests/clocks/known_bugs.rs`. Neither remedy has been tried.

**The first successor lets the others in while the old nodes cannot hear them, and loses its disk** (`known_bug_a_successor_that_loses_its_disk_forgets_whom_it_let_in`). It cannot tell that start from its first, and says that it has met neither.
It would be safe if every start counted as having met all nodes of its file. Payments would then stop from the first successor's start until the second's.
To avoid that, the reports would have to say which boot of a node each has met.

**An old node starts on an empty disk, beside successors that have never joined** (`known_bug_a_retired_founder_on_an_empty_disk_lets_successors_in_too_low`). A founder is a sponsor even with no proof, so it lets them in with no bar.
The nodes that remember are retired, and nobody waits for them. A retired founder with no proof could count as a newcomer. An old disk would still pass, unless a newcomer needed two sponsors.
