# Runs could take the descriptors that the log needs

**How it showed.** It was found by reading. With 4,096 descriptors and 16 replicas, the ports left 1,030, and runs could hold 1,024 of them.
With the ports full, the store could then fail to open a file, which stops the node.

**The cause.** The store let runs hold a quarter of the descriptors, while the ports reckoned with 48 for each replica that the node had at its start.

**The fix.** Both use `limits::run_descriptors`, which is a fifth. The ports always leave that much, besides 256 and two for each node, as long as that comes to no more than three quarters.

**The cost.** Runs keep a fifth open in place of a quarter. With few replicas and a low limit the ports get fewer: 3 replicas of 3 nodes leave them 558 of 1,024 descriptors, where it was 618.

**The test** is `runs_that_hold_all_they_may_leave_descriptors_for_the_log_and_the_peers` in `crates/model/src/limits.rs`.
