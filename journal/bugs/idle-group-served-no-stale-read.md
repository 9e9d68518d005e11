# The last replica of an idle group served no stale read

**Who found it.** A review of the known waits.

**How it showed.** A group has had no transfer for a while, and loses its majority. A read that may be 14 s old was refused 2 s later, where a busy group's last replica serves it.

**The cause.** A replica serves only up to the last timestamp in its log, and an idle log had none since its last transfer.

**The fix.** A leader that has logged nothing for 10 s logs the time. To send it with the heartbeats would cost no write, but only the log binds a successor to stamp above it.

**The cost,** reasoned: one small entry for each idle group every 10 s, so 200 a second among 2,000. A group with no wallet, or no room on its disks, logs none.
A read must allow 10 s more than the group has been stopped for.

**The test** is `the_last_replica_of_an_idle_group_serves_a_stale_read` in `sim/tests/commit/idle.rs`.
