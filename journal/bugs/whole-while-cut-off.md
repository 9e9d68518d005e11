# A group was called whole while a voter was cut off

**How it showed.** A voter was cut off from the other two, and a fourth node witnessed its clock, so it went on serving. `meridian status --wait whole` passed. The operator stopped a node on that word, as in a rolling restart, and the group stopped.

**The cause.** The survey went by each replica's role, term and members, and those stay the same when nothing arrives.

**The fix.** A group is neither healed nor whole while a voter has had no leader for 2 s, or its leader has had no answer from a voter for 2 s. The second is for a cut in one direction. It adds `unheard_voters` to a replica's status.

**The test** is `a_voter_that_is_cut_off_keeps_its_group_from_being_whole` in `crates/cli/tests/cluster/misleading.rs`.

## The first two seconds, and detours
A review of this page listed both as still open.

A leader now tells within what time all its voters have answered it, and a wait ends only once that is less than the time waited. So the verdict rests on answers from after the command began. It adds a poll or two, of 100 ms each.
`--wait whole` also fails while two voters of a group need a third node to reach each other, since that may be the next to be restarted. So a cut link holds up a rolling restart. `--wait settled`, `drain` and `replace` do not look at it, and still end beside one.
A leader of release 0.3.0 tells no time, and is judged as before.

The test is `a_wait_for_whole_fails_from_the_first_moment_of_a_cut_and_on_a_detour`, in the same file.
