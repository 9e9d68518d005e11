# A disk that hangs during an install pauses its node

**This is open.**

**How it shows.** It was found by reading. A lane itself waits for the disk when it installs, erases or quarantines a replica. It puts the first two off while its disk seems to hang. But if the disk begins to hang just then, or during a quarantine, the whole node is as if paused until the disk returns. Its peers take over as they would after any pause.

**The cause.** Those calls of the store are durable on return, and the engine relies on that.

**The test** is `known_bug_a_lane_does_not_wait_for_the_disk_to_quarantine_or_replace_a_replica` in `crates/store/src/testing/upkeep.rs`. It counts what the calls do to the disk on the caller's thread.
