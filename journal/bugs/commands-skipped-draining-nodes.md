# Commands skipped nodes that were still being drained

**Who found it.** An independent test of the operator's commands, on real processes.

**How it showed.** Two nodes of three were replaced with `--no-wait`, and the authority was replaced before their successors had started. Every step succeeded. The two retired nodes, which were still most of each group's voters, were then shut out, and all payments stopped.

**The cause.** `cert` took "retired" to mean "not needed". So did three others, which a search for the same mistake found:
- `upgrade finalize` did not count a retired voter that gave no answer.
- `status` did not say that a retired voter was shut out by its certificate or release.
- A change of the file was not handed to retired nodes. So `token revoke` could return while one still took the token, and did not say so.

**The fix.** `Survey::needed_nodes` has the active nodes, and the retired ones that have a replica or that one names as a voter. `cert` also waits for any other retired node that answers and is not revoked, since the clocks may need it,
and `cert renew` makes keys for every node that is not revoked. A change is handed to those that answer too. A retired node that is left running must now get the new files, or be stopped or revoked.

**The tests** are `the_authority_is_replaced_on_a_node_that_is_still_being_drained_too`, `an_upgrade_counts_a_retired_voter_that_does_not_answer` and
`a_revocation_names_a_retired_voter_that_has_not_taken_it`, in `crates/cli/tests/cluster/rotation.rs`.
