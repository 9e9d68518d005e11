# The health check passed on a leader that had no witness

**How it showed.** Two nodes of three had lost the time, so the third led every group and committed nothing. [`meridian status` and the metrics said so](status-no-witness.md), but its gRPC health check said that it served.

**The cause.** Only to ask for a timestamp shows that there is no witness, and the check asked for none.

**The fix.** The check asks for one, as `status` does (`report_health` in `crates/node/src/service/mod.rs`). Without it both services are `NOT_SERVING`, since the node is of no use as a front either.

**What it costs.** Each node asks a witness twice a second, even when it is idle. A node that takes over half a second to get a timestamp fails its check until the next look, unless it says that it is overloaded.
Those questions at first counted as reads, which a test of sick nodes noticed. So `Now` has a counter of its own, `times_told`.

**The test** is `a_leader_with_no_witness_fails_its_health_check` in `crates/cli/tests/cluster/misleading.rs`.
