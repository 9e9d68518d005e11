# A stranger could fill the log

**How it showed.** A caller with no token sent acknowledgements of pings that the node had never sent. The log grew by 26 MB a second, and it may be on the ledger's disk.

**The cause.** The HTTP/2 library warns of each such frame, and the default filter let the warnings of every library through.

**The fix.** The libraries that parse what callers send are off, whatever the level, unless `MERIDIAN_LOG` names them (`crates/cli/src/common.rs`).

**What it costs.** To see why a client's HTTP/2 fails, an operator must ask for it, as in `MERIDIAN_LOG=h2=debug`. The node's own debug line still says why a connection ended.

**The test** is `a_strangers_faults_write_nothing_to_the_log_but_the_limit`, in `crates/cli/tests/cluster/strangers.rs`.
