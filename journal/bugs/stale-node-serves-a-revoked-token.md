# A node that missed a revocation serves the token until it has the file (open)

**Who found it.** The author of the tokens, by reading.

**How it shows.** node2 is down or cut off while a token is revoked. Until it has fetched the newer file it admits that token's calls. Alone it can answer only from what it holds.
By reading, a transfer that it admits just as it reaches its peers again can commit. The token [can no longer](forged-cluster-file.md) change the file there, or give up data.

**The cause.** A token is checked only by the node that takes the call, against that node's file.

**Two runs that look alike.** node2 starts alone, with a file in which the tokens A and B are valid. In one run A was revoked meanwhile, and in the other B. Its disk and all that it hears are the same.
The holder of the valid token must get its `status`, or nobody could mend a lone survivor. So it answers both tokens in both runs. That is the case of the test, whose own scene waits for such an answer.
It does not hold for transfers, which cannot commit without a peer.

**What was considered.** None of these was built.

| option | why not |
|---|---|
| Admit no token until most nodes have confirmed the file | It covers a start and not a cut. It also shuts `status` out of the lone survivor that an operator has come to mend. |
| Refuse calls while a peer has shown a later epoch | Calls that were admitted just before still commit, and one node's key could stop every node by claiming an epoch. |
| Send the admitting node's epoch with each request, and have a leader refuse one from before its last revocation | This is the fix for transfers: a stale leader's followers would have to refuse its entries too. It changes the frames of commit and replication, and a node that cannot save the file must still serve. |

**The test** is `known_bug_a_node_that_missed_a_revocation_answers_that_token_until_it_reaches_a_peer`, in `crates/cli/tests/cluster/forged_files.rs`.
