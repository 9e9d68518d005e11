# A release that succeeded beside groups with no leader

**How it showed.** One node accepted `meridian release`, and another refused because its folder had moved. The command printed "2 still have no leader" and exited with 0. It also exited with 0, and listed no leaderless group, beside a group that had lost its majority, even one named in `--group`.

**The cause.** A group counted as done once any replica of it was released, although an election takes a majority. And a group with no held replica was not looked at again: [the mend of that](write-off-omits.md) covered only write-offs.

**The fix.** The command answers for every group that had no leader when it began, or for those of `--group`. If one still has none, it names it and fails. The JSON has the same fields, and a group can be in both lists.

**What it costs.** A release that has done all it can now fails, after 10 s, if an election takes longer or another group needs a write-off. What was released stays released.
So the tests that expect a release to work no longer go by its exit code alone. They demand, as before, that no leaderless group refused it. They then demand that the exit code matches the list, and that every group gets a leader.

**The tests** are `a_release_that_only_one_voter_accepts_fails` and `a_release_fails_for_a_group_that_it_cannot_help`, in `cluster/searching.rs`.
