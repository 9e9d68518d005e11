# Six pieces of advice that misled an operator

**Who found them.** Independent tests of the operator's commands had seen each once. The tests in `crates/cli/tests/cluster/advice.rs` repeat them on real processes, and each failed before its fix.

| how it showed | the cause | the fix |
|---|---|---|
| After a write-off, the second `replace --no-wait` advised writing off the first one's successor. | It named every silent node, since a write-off must. | A node that was added and is in no group is to be started first, and is not named. |
| Of four nodes that were added and never started, one was drained, as a refusal had advised. No change then had a majority, not even `token revoke`. | Any epoch gives the rest their full votes, and every drain was exempt from the check for that. The check also took nodes of earlier epochs to be up. | A drain of only some of those nodes is refused if it would use up the majority, with the command that drains all. Only nodes that answer count. |
| A refused `release` advised `--write-off node0,node1,node2`, of which two were up with their data. | It named every node that any replica waited for. | It names those that are silent, and voters that answer with no sound copy. For the rest it points to the network. |
| `status` blamed the network for two voters that ran on empty disks. | It knew only whether a node answers. | It sorts the awaited nodes by the same function as `release`. |
| `status` said "Every group is whole" beside a full node that was sent no entries. | That node still answers heartbeats, and only `--wait` compared logs. | A group is neither healed nor whole while a voter is behind on a full disk. |
| `init` put the references in three regions and said nothing. | A region may be a nearby zone or a far continent, and `init` cannot tell. | It says what round trip they need. One region for all three would not help, since every master must be near them too. |

**The cost.** None for payments. `status --wait healed` no longer passes beside such a full voter.

**What is left.** `add-node --no-wait` can be repeated until half of the nodes have not started, and a revocation still goes ahead of new nodes. Both are meant, and a later change then takes `--without-majority`.
