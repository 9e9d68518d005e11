# A sponsor that forgets lets the time go back

Retired nodes [go on telling the time](successors-not-started.md) while every other node says that it has never let their successors in. The successors then count as having saved that time.
Each story here has all old nodes retired, and ends with their stop and a step of all sources back by 20 s. The successors then answer `Now` from below what the old nodes had told.

## A sponsor that was restored

**How it showed.** An old node let three successors in, and they stopped. Its machine was put back to a snapshot of its memory, and the old nodes served for 30 s more.

**The cause.** Whom a node has met is only in its memory. A restart was allowed for, but a restore was not.

**The fix.** A clock that finds that it has lost time begins a new run. After a new run a node no longer says of anyone that it has not met them (`watch_run` in `engine/src/lane/joining.rs`).
That includes nodes that it hears of later, since the snapshot may be from before they were added.

**What it costs.** A step of the sources or a long freeze begins a new run too. Until that node restarts, draining every old node stops payments until two successors run.

**The test** is `a_restored_sponsor_does_not_say_that_it_has_let_nobody_in` in `sim/tests/clocks/support.rs`. `models/sponsor.pml` has the rule as it has it for a restart.

## A sponsor that has lost its disk

**How it showed.** The first successor let the others in while the old nodes could not hear them, and lost its disk. It could not tell that start from its first, and said that it had met neither.

**The fix.** Every start counts as having met all nodes that were added before it joined, by the newest file that it had then heard of (`known_up_to` in `engine/src/lane/newcomers.rs`).

**What it costs.** If every old node is drained before the successors are started, payments stop from the first successor's start until the second's. `status` names those that are yet to start.
To avoid that, the reports would have to say which boot of a node each has met.

**The test** is `a_successor_that_loses_its_disk_does_not_say_that_it_has_let_nobody_in` in `sim/tests/clocks/old_disks.rs`. `models/sponsor.pml` finds the bug with `EMPTY_START_HAS_MET_NOBODY`.

An old node on an old or empty disk also let successors in too low. It is [no sponsor any more](old-disk-begins-a-line.md).
