# A machine that was put back to before a second region did not wait for that

**Who found it.** The project's own reading, for 0.5.0.

**How it showed.** In the masters' simulator, a machine's node and master had a cluster file with one region, beside a dead master of three. The region's sources were ahead, and the other region stamped 14.6 ms below a confirmed transfer.

**The cause.** A clock whose file has no far region believed in one only on the word of `liars + 1` masters. Its own master had the same old file, so one was left. It also went by its file in choosing the cover.

**The fix.** One master's word is enough, for the wait and for the cover. The masters that know of no other region still count in the quorum, with nothing to wait for, so they outvote a liar.

**The test.** `a_machine_that_is_put_back_to_before_a_second_region_waits_for_that`.

**The cost.** A liar in a cluster of one region can make its nodes add the cover to commit-wait.

**What is left.** A quorum of masters that all have the old file, or lie, knows nothing of the second region.
