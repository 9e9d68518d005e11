# Peers that are far away bear out no step

**How it shows.** Under stock servers, with 140 ms each way between regions and one node dead, all sources step. That node's groups then wait for it, or for an operator. With 90 ms they go on.

**The cause.** Only other machines' counters [tell a step from a restore](proof-thrown-away.md), and an answer that took over 250 ms is not counted.

**Why it is open.** A slower answer places the peer's counter too loosely to show a short restore, so to count it would trade confirmed transfers for a wait. Meridian's own masters are near, and do not have this limit.

A peer's answer also has its time, so the two could compare how far each has stepped, which no delay changes. That is sound only between moments at which both have heard their masters for longer than sources may be apart.
It would take a flag in the answer, two older readings of each referee in the mark, and a wait of 6 s. It has not been built.

**The test** is `known_bug_a_step_beside_a_dead_node_on_slow_links_holds_its_groups` in `crates/sim/tests/membership/steps_or_restores.rs`.
