# `token revoke` succeeded although one node of three had saved it

**Who found it.** An outside check of 0.5.0.

**How it showed.** Two nodes could not write their cluster file, and an operator revoked the very token that the command ran with. It exited with 0. After a restart, the token paid again.

**The cause.** The command took a denial for proof that the node had the new file. But a node ends a token in memory first, and saves the file afterwards.

**The fix.** Such a denial now carries the last epoch that the node has saved, and counts only if that is the command's.

The command also took it on trust that a stopped node beside its file would read that file. Run on a second copy in the same folder, it revoked nothing. It now writes the epoch into each such node's data folder. `drain` and `replace` wait for most nodes too when they revoke a certificate.

**The tests.** `a_denial_by_a_node_that_has_saved_nothing_does_not_complete_a_revocation`, and `a_revocation_holds_that_was_made_in_a_second_copy_while_the_nodes_were_stopped`.

**The cost.** A command that revokes its own token beside such nodes takes 10 s to fail.
