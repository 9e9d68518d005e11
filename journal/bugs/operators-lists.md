# An operator's long list was logged whole

**How it showed.** A `Release` or `CutLinks` that named one node a million times wrote lines of 3 MB or more to the log. `Release` wrote one, and made a copy of the list, for each replica.

**The cause.** Nothing took the repeats out, and `Release` did not check that the nodes exist.

**The fix.** Both keep each node once, and refuse a number that the cluster file lacks (`crates/node/src/service/admin.rs`). If the caller's file is newer, `Release` answers that nothing was released, as before.

**What it costs.** A write-off of a node that does not exist is now `INVALID_ARGUMENT`.

**The test** is `a_list_that_repeats_its_nodes_is_not_logged_whole`, in `crates/cli/tests/cluster/operators.rs`.
