# One stolen key and a revoked token gave a stale node a false file (partly open)

**Who found it.** The author of [signed epochs](../signed-epochs.md).

**How it showed.** C had missed a token's revocation. A thief had it sign a change with that token, added a signature with A's key, and C took the file.

**The cause.** A voter signed on its own view of the token.

**The fix.** It first asks the others whether it has the newest file, as it does before a write-off. A command that has `ca.key` countersigns its token, and is spared that. Clusters of over 15 nodes do not ask, since every voter would call every other.

**What is left.** A thief who also answers at A's address can say that nothing is newer. To C that looks like a change by A and C beside a dead B. Only `ca.key` on every change would tell them apart, and then nobody could revoke a leaked token without going to the vault.

**The test.** `one_key_and_a_revoked_token_give_no_false_file_to_a_stale_node_of_three`.

**The cost.** Without `ca.key`, a change takes one more round, and needs the nodes to reach each other's API ports.
