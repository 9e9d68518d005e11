# A restart beside a dead node costs seconds more than promised

**This is open.**

**How it shows.** Six nodes in three regions take 30,000 transfers a second. One is down, and the process of another restarts. Its shards serve again within the promised 2 s, but some transfers wait for nearly 8. None is lost. At 5,000 a second the promise holds.

**The cause**, by reading. The Rust client holds its backlog back after the refusals (`client/src/pipeline/courtesy.rs`), and works it off more slowly than the cluster could.

**The test** is `known_bug_a_restart_beside_a_dead_node_costs_two_seconds` in `crates/sim/tests/long_waits.rs`.
