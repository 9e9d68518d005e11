# A restored node was never heard again

**How it showed.** Seeds 11005581 and 11015085. A machine was put back to a snapshot of its memory, and its replicas recovered for ever, although their peers were up.

**The cause.** A lane that may have lost time [skips frame numbers](reused-frame-numbers.md), often those of two days. If it did so in the undone time, its peers have heard a number that it is far from reaching, and take its frames for old ones.
Their headers name that number, but no boot. So one that is over 73 minutes ahead passes for another boot's, and only a restart helped.

**The fix.** A peer that gets a frame so far below the newest of the same boot says so, and names the boot. The restored lane then numbers its frames from there on, and its replicas recover as from an old disk.

**The cost.** There is one new message, `Heard`.

**The test** is `a_restored_node_is_heard_again_although_it_had_skipped_far_ahead` in `sim/tests/membership/second_futures.rs`.
