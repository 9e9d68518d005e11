# A token was added without its secret, beside new nodes that had not started

**Who found it.** An independent test of the operator's commands.

**How it showed.** Three nodes were added to three, and not yet started. `token add` made its epoch, exited with 1 and showed no secret. After that neither `token revoke` nor a `drain` of the new nodes got a majority.

**The cause.** New nodes get their full votes with the next epoch, whatever it changes. The command then waited for a majority of those new votes to save the file.

**The fix.** A majority of the voters that chose the epoch is enough, since theirs are the votes that a revoked token could still win.
And a change that would give unstarted nodes half of the votes is refused before it is made, unless it adds, retires or writes off nodes, or revokes a token.
To keep new nodes light until the next change of nodes would have left a cluster that grew from three to five unable to lose two founders.

**The test** is `beside_new_nodes_that_have_not_started_only_a_revocation_may_use_up_the_majority`.

**The cost.** Other changes wait until enough of the new nodes are started or drained. After a revocation, draining them unstarted takes `--without-majority`.
