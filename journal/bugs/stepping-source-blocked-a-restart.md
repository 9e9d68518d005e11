# One source that kept stepping blocked the restart of the time

**Found by** an outside check of 0.5.0.

**How it showed.** One source of three stepped by 5 ms every 4 s. After a power cut no payment was confirmed until it was switched off.

**The cause.** A restart needs all three disks. A master that can make no proposal seconds its peers', but did so only if its source was lost or it found no quorum.

**The fix.** It also does while it waits for a step to pass. It sets no clock by that, and a quorum of its peers must have agreed first, which they do not while more than `liars` sources step. This costs nothing.

**The test.** `one_source_that_keeps_stepping_does_not_block_a_restart`, in `sim/src/timekeeping/converging.rs`.
