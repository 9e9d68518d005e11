# `token revoke` succeeded, and no node was told

**Who found it.** An independent test of the operator's tools.

**How it showed.** The operator's folder had an auditor's token that had expired. `token revoke` said "Revoked", and the token still paid 20 s later.

**The cause.** A command first asks every node for its file, with the weakest token, and took a denial for silence. The vote used the operator's token and passed. The new file was then offered only to those that had answered, which was none,
and the command called that success. Nodes that were merely slow had the same effect. The guards of `cert` and `drain` saw only silent nodes too.

**The fix.** If more nodes deny the token than answer, the command fails before it changes anything. If those that answered are no majority, the file is offered to all.
`token`, `cert revoke` and `upgrade finalize` fail unless most nodes have saved it. In that case a command can wait 10 s longer for a node that hangs.

**The tests** are `nodes_that_deny_a_commands_token_do_not_pass_for_silent` and `a_change_reaches_voters_that_were_too_slow_for_its_canvass`, in `crates/cli/tests/cluster/revocations.rs`.
