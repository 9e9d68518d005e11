# A group was called whole while a voter was cut off

**How it showed.** A voter was cut off from the other two, and a fourth node witnessed its clock, so it went on serving. `meridian status --wait whole` passed. The operator stopped a node on that word, as in a rolling restart, and the group stopped.

**The cause.** The survey went by each replica's role, term and members, and those stay the same when nothing arrives.

**The fix.** A group is neither healed nor whole while a voter has had no leader for 2 s, or its leader has had no answer from a voter for 2 s. The second is for a cut in one direction. It adds `unheard_voters` to a replica's status.

**What is left.** A cut goes unseen for its first 2 s. And a group whose frames go round a cut link counts as whole, although it then needs the node that carries them. `status` names that node.

**The test** is `a_voter_that_is_cut_off_keeps_its_group_from_being_whole` in `crates/cli/tests/cluster/misleading.rs`.
