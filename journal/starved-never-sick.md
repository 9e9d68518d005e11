# A badly starved node never said that it was sick

**How it showed.** One node of six shared its core with 25 busy loops. It lost its leads by election, but never told clients to avoid it, so their reads took seconds or were missed for as long as the fault lasted.

**The cause.** A lane that is catching up after an absence is expected to be late, and was treated as if its own work filled its core. That excused every symptom.
A starved lane that leads nothing never does catch up.

**The fix.** Catching up still excuses late answers. It no longer excuses a wait for a core, which the kernel measures (`flat_out` in `crates/engine/src/lane/health.rs`).

**What it costs.** A node that returns on a machine that is short of cores may now be called sick, and then gets its groups back 10 s later.

**What is left.** A lane judges itself over four windows of its own time, and the more starved it is, the longer those take. Beside 16 loops reads were quick again after 6 s, where 5 are promised.
Beside 60 the node had not judged itself after 9 s.

**The tests** are in `crates/sim/tests/sick_node.rs`: `a_node_that_is_too_starved_to_catch_up_says_that_it_is_sick`, and `known_bug_a_badly_starved_node_is_avoided_within_five_seconds` for what is left.
