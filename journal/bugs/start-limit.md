# systemd could give up on a node

**How it showed.** By reading. The units restart a process after a second, and by default systemd stops trying after five starts in ten seconds. A node whose address or disk was not there for a few seconds would have stayed down for good.

**The cause.** The units did not set a start limit.

**The fix.** Each unit in `deploy/` has `StartLimitIntervalSec=0`. The exit codes that need a person still end the restarts.

**What it costs.** A process that always fails is started once a second until someone stops it.

**The test** is `systemd_never_gives_up_restarting_a_part`, in `crates/cli/tests/cluster/observe.rs`. It reads the units, and does not run systemd.
