# The health check passes on a leader that has no witness

**This is open.**

**How it shows.** Two nodes of three have lost the time, so the third leads every group and commits nothing. [`meridian status` and the metrics say so](status-no-witness.md), but its gRPC health check says that it serves.

**The cause.** Only to ask for a timestamp shows that there is no witness, and the check asks for none.

**The test** is `known_bug_a_leader_with_no_witness_fails_its_health_check` in `crates/cli/tests/cluster/misleading.rs`.
