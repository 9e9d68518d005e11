# A node that heard nothing got no stand-in

**How it showed.** A node could send, and received nothing. Its groups ran on two replicas for as long as that lasted.

**The cause.** [Healing](../self-healing.md) went by a voter's last frame, and a replica without a leader polls its peers.

**The fix.** It goes by the last frame that named a new one of ours.

**What it costs.** A voter that holds or refuses all its leader's frames for `heal_after_s` gets a stand-in too, which is one copy.

**The test** is `a_node_that_sends_and_hears_nothing_gets_a_stand_in` in `crates/sim/tests/membership/healing.rs`.
