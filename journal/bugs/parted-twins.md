# Two hosts were given one node number

**How it showed.** Two operators ran `add-node` on two sides of a partition. Both commands succeeded, and both gave out `node3` and `node4`, with valid keys. The old nodes took each pair of hosts for one voter.
Groups got two leaders, and strong reads missed confirmed transfers. No disk was lost or old.

**The cause.** A change was offered to the first node that answered, and succeeded with one taker or none. And nodes knew each other only by number.

**The fix** has two parts, because the first alone is not enough.

*The nodes agree on each epoch.* This is single-decree Paxos, once for each epoch. The command proposes, and the active nodes of the epoch before keep their votes in their data folders.
Keys are made, and files are written, only after a majority has accepted. A single round of offers would not do: a command that stopped halfway would leave a vote that nobody could either use or withdraw.
Now the next command finds such a change and completes it. If it is the same change, that command succeeds. Otherwise it says what was done, and does not make its own.

Three kinds of silent node would otherwise block a change that is safe.

| nodes | the rule |
|---|---|
| Added by the last epoch, and perhaps never started | Together they have fewer votes than the others. The file alone fixes the votes, so any two majorities still meet. |
| Written off | They are left out while they are silent and some group's leader is still short of them. The write-off was the operator's word that they are gone. |
| Stopped or paused, in a cluster made by `up` | The command writes their votes into their data folders, under the lock that they use themselves. |

For any other case there is `--without-majority`, which is the operator's word that the silent nodes are not running.

*No node is taken for another.* A node on an old or empty disk has forgotten its vote, and an epoch can be made by hand. So files can still part. Each added node now gets a random `tag`.
It is in the history's digest, the node's certificate and its folder's label. Addresses could not serve for that, since they may be edited. The greeting carries a digest of the list of nodes,
and two nodes whose lists contradict each other exchange no frames. A list can grow while a connection lasts, so each end announces that ahead of its next frame.
A leader adds a node only if most voters want it, and it now hears only voters that mean the same node.

**What it costs.**
- A change is refused while most nodes are silent. The refusal takes 5 to 15 s. A change takes two more round trips, and two more synced writes on each node. Each vote stays as a small file.
- While two files that both added nodes are in use, their nodes are cut off from each other. If only one did, its new nodes [leave the lead to others](parted-leaders.md).
- A node takes no new call from a peer whose file has more nodes, until it has that file too. It can still call that peer.
- There is a new call, `Admin.VoteOnChange`, a new key in the file, and one more small frame at the start of each connection and after each epoch.

**What is left.** Relays that lack the new epoch needed [a rule of their own](relays-behind.md).
A node that is added by hand has no tag unless one is typed, and is then known only by its machine and size.

**The tests.** `models/epoch.pml` finds the bug under each old rule. The two parts are `of_two_operators_on_two_sides_of_a_partition_only_one_adds_nodes` and `two_nodes_with_one_number_are_never_taken_for_each_other`, in `crates/cli/tests/cluster/agreeing.rs`. That also plays interrupted commands, four changes at once and the silent nodes.
`crates/node/src/peers/tests/editions.rs` has connections that outlast a change, and the relay.
