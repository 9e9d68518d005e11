# The upgrade dropped `time_offset_s` on hosts with only a master

**Found by** an outside check of 0.5.0.

**How it showed.** A cluster of 0.4.0 ran an hour ahead of its NTP servers. After `migrate`, the masters started an hour below the ledger, and no payment was taken.

**The cause.** `migrate` took the floor from the nodes' folders on that host, and a master's host has none.

**The fix.** The floor is also at least the host's time plus the old offset. The nodes have been stopped by then, so that is above the ledger's time.

**The cost.** It trusts that host's system clock once. One that is behind leaves the floor too low, and the nodes refuse as before. One that is ahead moves the ledger's time ahead by as much.

**The test.** `a_master_on_a_host_with_no_node…` in `cli/tests/cluster/master_quorums.rs`.
