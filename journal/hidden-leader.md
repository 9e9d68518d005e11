# A retired node hid the leader that a write-off had made

**How it showed.** `meridian release --write-off` worked, but said that the group had no leader and exited with 1, and so did each repetition. A test of a write-off on a retired host failed now and then.

**The cause.** The retired node and the survivor both acted on the write-off, and each skipped to a term with a random part. The survivor was elected without the retired node, whose term could be the higher one.
The commands took any replica's higher term to mean that the leader had been replaced.

**The fix.** The term of a retired node does not count against a leader of which it is no voter (`Survey::leader` in `crates/fleet/src/survey.rs`).

**What it costs.** If only such a node knows that a leader has been replaced, the commands still show the old one.

**The test** is `a_retired_nodes_higher_term_does_not_hide_a_leader_that_does_without_it`, in `crates/cli/tests/cluster/old_files.rs`.
