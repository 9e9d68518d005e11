# A read of a group that does not exist ended a node

**Who found it.** An outside check of 0.5.0.

**How it showed.** `LostRecords` with a group beyond the last panicked the node. An auditor's token could so stop the cluster.

**The cause.** The engine checks a request's group, but the node had indexed its table of lanes by it before.

**The fix.** `Lanes::of_group` sends such a number to the first lane, whose engine calls it malformed. So the rule keeps its one home, for any call that names a group.

**The test.** `a_read_of_a_group_that_does_not_exist_is_invalid`.

**The cost.** None.
