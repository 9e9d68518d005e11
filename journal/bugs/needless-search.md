# A start searched for a group that could not have moved

**How it showed.** Seeds 80000797 and 80004319 stopped with every voter up. In each a leader had proposed a drop and lost its majority, and the silent voter came back.
That one's vote no longer counted, so the group needed a voter that had rebooted. A move was due, so the rebooted one searched, and waited for a dead node that the cluster file had once listed.

**The cause.** Voters that have rejoined excused a start from the search only if the group was in place. But the argument does not need that.
Each change of members is committed by a quorum of the voters before it. If most voters have rejoined, one of them has the next change, and the quorum for the one after has one of them too.

**The fix** deletes the condition. `models/dropping.pml` already had the rule without it, and `rejoin.pml` now has it for moves.

**The test** is `a_reboot_during_a_move_waits_for_no_dead_spare…` in `sim/tests/membership/dead_voter.rs`.
`a_write_off_that_is_interrupted_at_any_step…` had asserted the same wait for one of two survivors that reboots, and now asserts that it needs no second command.
Three unit tests in `replica/tests/starts.rs` had voters on old disks report that they had rejoined, which none can. They now report that they are recovering, and the same waits are asserted.

## What an attack found
Two second groups, both within the assumptions. The argument counts voters, but a report comes from a process, and a frozen twin says that it has rejoined. Our first reading counted quorums too, and passed the change.

- **Three voters.** C is started twice. B is cut off while A is replaced, and A is then put back on an old disk. It hears C's first process, and then B. B's crash vector supersedes that process, but A kept its report.
  A later incarnation now takes back the word that a voter has rejoined. With an old cluster file, this could happen before the change too.
- **Two voters.** Only A knew of C's second start, and has forgotten it. So one of two searches again if its file does not want both, or its masters know of a newer file.
  The replacement of a dropped voter still needs no search. An old file under stock time servers is a limit in `docs/promises.md`.

No case of `rejoin.pml` had a twin and a move together, and `dropping.pml` has no twins. Such a case had 19M states and was still an entry too short, so `twin.pml` has only the members. The stories are the last four in `sim/tests/membership/replaced_replicas.rs`.
