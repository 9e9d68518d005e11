# `status` advised a release that was refused

**Who found it.** An independent test of restarts beside a dead node, on real processes.

**How it showed.** With two of three nodes up, `status` said that `meridian release` ends the wait. The command refused, and named a write-off.

**The cause.** `status` gave one text for every held replica, and only the replica knows whether it would take a release.

**The fix.** Each replica says so in its status, by the function that judges the command. If none would, the advice goes straight to the write-off, and says that this can change just after a start.
A node of release 0.3.0 does not say, and gets the old text. It costs nothing.

**The test** is `no_release_is_advised_that_every_held_replica_would_refuse` in `crates/cli/tests/cluster/misleading.rs`.
