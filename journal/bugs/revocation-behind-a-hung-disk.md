# A node whose disk hung went on paying for a revoked token

**Who found it.** An independent test of the credentials.

**How it showed.** One node's syncs hung. A new token was added, and the old one revoked. A minute later that node still had the old token's transfers confirmed.

**The cause.** A node ended revoked tokens before it saved a file, but in the same step. The first epoch hung in that step, and every offer and every question to a peer waited behind it. So the second was never read.

**The fix.** Reading a file and saving it are two steps, with a queue each (`Node::examine` and `Node::adopt`). A node goes on asking its peers while a save hangs, and a later save gives up after 10 s. Two callers' texts can now be in work at once, and not one.

**The test** is `a_node_that_hangs_in_saving_one_epoch_denies_a_token_that_the_next_revokes`, in `crates/cli/tests/cluster/revocations.rs`.
