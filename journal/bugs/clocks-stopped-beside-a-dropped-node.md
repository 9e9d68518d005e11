# Under real servers, the clocks stopped beside a node that the groups had dropped

**Who found it.** The audit under chronyd, in four runs of four, and an attack on [the exclusion](../clock-beside-a-dead-node.md).

**How it showed.** C is dead and dropped. All payments stopped if B crashed within 2 s of the drop, if B returned on an empty disk, or if over 64 nodes lost power.

**The cause.** The clocks excluded a machine by a timer of their own, 22 s against the groups' 20 s, or 3 s with a short `heal_after_s`. B's undertaking was only on B's disk. And every lane pinged every node, so large clusters did without.

**The fix.**
- The 22 s are gone. A machine is excluded when its drop is due, and the drop waits until every other node's disk shows that. It waits at most 5 s, and not while a node is stopping.
- A lane keeps what each peer's disk has shown, and tells a peer that asks to join. That is as good as a newer backup of that disk, which the rules already allowed. It needs format 27.
- In a large cluster a lane watches only the next machine of a ring. One that excludes it asks all others to, and each then checks for 2 s that it is silent. There the drop does not wait for them.

The model failed at first, since it passed on the period without the proof that came with it. Every frame carries that proof.

**The tests** are `no_group_drops_a_dead_node_before_…` and those that begin with `under_real_servers_` in `sim/tests/clocks/dead_node.rs`, and the audit's `dropped-and-crash`. The model is `exclusion.pml` with `TELLS`.

**What it costs** (reasoned). A drop comes up to a second later under real servers. While a machine of a large cluster is excluded, each lane asks its witnesses four times a second what they have saved.

[Other stops](../clocks-that-must-wait.md) are left.
