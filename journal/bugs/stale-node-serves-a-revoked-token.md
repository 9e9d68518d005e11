# A node that missed a revocation served the token until it had the file (partly open)

**Who found it.** The author of the tokens, by reading.

**How it showed.** node2 was down or cut off while a token was revoked. Once it reached a peer, and until it had fetched the file, that token's strong reads were answered and its transfers committed. So did those that had waited there.
The token [can no longer](forged-cluster-file.md) change the file there, or give up data.

**The cause.** A token was checked only by the node that took the call, against that node's file, and only as the call came in.

**The fix.** It also works beside 0.3.0. A stamp needs a witness on another machine, which answers after the request has arrived. And a peer announces its epoch before any frame that it makes under it.

- A lane ignores a witness's answer that came by a peer with a later epoch than the node has examined (`peers/file_versions.rs`). It also stops sending hasty transfers. Replication goes on.
- The node asks that peer for its file. It tells its lanes which tokens are revoked before it takes that peer as a witness again, and they refuse those tokens' requests that have no stamp yet.
- A peer that shows a file which cannot be taken is a witness again. So a false file stops nothing, and a node that cannot save the file still serves.

`token revoke` succeeds once most nodes have the file. Among three, any witness of the third is one of them. A hasty transfer has no witness, but needs another machine's time from the last 25 ms, so it can pass for that long.
To the protocol an ignored answer is a lost frame, so the models are unchanged.

| option | why not |
|---|---|
| Admit no token until most nodes have confirmed the file | It covers a start and not a cut. It also shuts `status` out of the lone survivor that an operator has come to mend. |
| Refuse calls while any peer has shown a later epoch | Calls that were admitted just before still commit, and one node could stop all by claiming an epoch. |
| Send the front's epoch with each request, for the leader to check | The stale node may be the leader. It also changes the frames, and shuts out a node that cannot save the file. |

**The cost.** A node that gets a revocation later than all its witnesses stamps nothing until it has seen the file. It asks within 250 ms. If it can reach their peer ports but not their API ports, it waits until it is given the file.
At first that held for any new epoch, and a test stopped a node that was out of descriptors by a mere `token add`. So from format 27 an announcement has four more bytes, with the last epoch that revoked a token. `status` also names the cause.

**The test** is `a_node_that_missed_a_revocation_gets_no_transfer_or_strong_read_past_a_peer_that_has_it`.

## A race in that fix
**Who found it.** A reviewer, by reading.

**How it showed.** With stand-ins for its peers' API ports that still gave the earlier file, node2 answered a revoked token's strong read.

**The cause.** A node announces an epoch before its engines get it, and gives the file out only after that. node2 took any answer in between for the announced file, even "nothing new".
It then used that peer as a witness until it got the file in some other way, as by its random question every 5 s.

**The fix.** An answer counts only if it has the announced epoch or a later one, or cannot be read at all (`spread.rs`). To give the file out before announcing it would not help beside peers that run 0.3.0.

**The cost.** One more question, 250 ms later. A peer that announces an epoch and never shows it is no witness, like one whose API port is silent.

**The test** is `a_peer_that_has_announced_a_revocation_is_no_witness_until_it_shows_that_epoch`.

## What is left
**Two runs that look alike.** node2 starts alone, with a file in which the tokens A and B are valid. In one run A was revoked meanwhile, and in the other B. Its disk and all that it hears are the same.
The holder of the valid token must get its `status`, or nobody could mend a lone survivor. So it answers both tokens in both runs. Reads at a past timestamp need no witness either.
That is `known_bug_a_node_that_missed_a_revocation_answers_that_token_until_it_reaches_a_peer`.

Among five nodes or more, two that have both missed the revocation can witness for each other. If they are cut off together and are a group's majority, they must serve the valid token, and the same two runs look alike to them.
Once one reaches another node, their transfers can still pass until it has fetched the file.

**A node that reached only its peers' peer ports** took no transfer until it was given the file. From format 29 it fetches the file over the peer port if the API port fails (`peers/cluster_file.rs`), which takes up to 2 s.
The test is `a_node_that_reaches_only_peer_ports_learns_of_a_revocation`. The tests above now keep node2 stale by stand-ins that answer "nothing new".
