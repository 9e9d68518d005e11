# A drain ran the remaining nodes out of memory

**How it showed.** Six of nine nearly full nodes were drained. The other three took copies until an allocation failed, and did so again at every start.

**The cause.** Only an opening of wallets and a stand-in asked whether a node had room.

**The fix.** A move now keeps to the rule for openings: a group may have its shards' part of a node's memory, counting all the groups that the file wants there. A leader does not start a learner that is over that, and the old voter stays meanwhile.
`drain`, `replace` and `rebalance` check the same before they change the file, and refuse. `status` says when a move waits for room. To add nodes is never refused, since it is the way out.

**The cost.** A node's status has a new field, `wallets_max`, and those commands make a survey first. A group that is much larger than its share waits even if smaller ones would leave it room.

**What is left.** A command cannot know the memory of a node that has yet to start, so `replace` with too small a machine is accepted, and its moves wait. Free disk is [checked separately](move-to-a-full-disk.md). A node that holds groups which are over their new share may still take small ones, and so pass its limit by what those hold.

**The tests** are `no_replica_moves_to_a_node_that_has_no_room_for_it` in `crates/sim/tests/membership/filling.rs`, and `a_drain_lacks_room_only_if_the_wallets_would_not_fit` in `crates/fleet/src/room.rs`.
