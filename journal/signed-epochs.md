# An epoch of the cluster file must prove that it was chosen

**Problem.** Nodes voted on each epoch, but then took any longer history from anyone who could offer one. The file holds the tokens, so
[a revoked token or one node's key](bugs/forged-cluster-file.md) could take over the ledger.

| option | verdict |
|---|---|
| Take offers only from operators | A node that is far behind knows no living peer, so peers must be able to offer. And a stale node still takes the revoked token. |
| The operator signs, with a key derived from the token | It stops a node's key. But a revoked token was valid in the stale node's epoch, so it could fork that node for good. |
| Ask the peers, and take what a majority follows | It stores nothing, and survives new certificates. But C cannot catch up from B while A is dead, and restored hosts whose peers were all replaced could never be told. Kept as the fallback. |
| Keep the file in a Raft group | Its loss would block the commands that mend it: see [spreading the file](spreading-the-file.md). |
| **Voters sign what they accept, and the file carries that** | Chosen. One peer can prove an epoch to another, with every signer down. |

`models/proof.pml` has the rules, and `crates/cluster/src/proof.rs` the code.

## Without a majority
A write-off and `--without-majority` need an authority that neither thief has. We first meant to let such epochs through if they changed no credentials.
That is not enough: one that retires the other voters leaves the thief's key a majority, and a fence alone stops every group. So they take `ca.key`,
which can make any node's key already. Whoever has lost it makes a new authority, and copies `ca.pem` to the hosts.

`Release`, `WriteOff` and `Resume` act on one node and need no epoch, so a stale node obeyed a revoked token there too. It now wants most voters to
confirm that it has the newest file, or else the token countersigned by `ca.key`.

## Details that mattered
- **A command must want the same proof.** It takes the newest file from any node, and would then sign a forgery with `ca.key`.
- **A revocation is safe only once most nodes follow it,** and not when it is chosen. Until then the token can outbid the ballot (`REPORTED_ONCE_CHOSEN`). `token revoke` fails until then.
- **The old digest was no use for signing.** It has 64 bits, leaves out which node a name means, and a machine's name can hold a line break.
- **Signatures are comments.** Release 0.3.0 refuses unknown keys, so its clients and masters could not have read the file, and its nodes would not have said what to install.
- **Size.** A signature with its certificate takes about 800 bytes, so an epoch of 600 nodes takes about 240 kB (calculated). The file keeps the newest epoch's, and up to 400 of earlier
  epochs in which the voters changed. The authority's signature stands for all before it, and every command that has `ca.key` adds it.

## What it costs
Nothing on the path of a payment. A change takes a signature on each voter, and each node checks a majority of them: by reasoning, some 50 ms at 600 nodes. That was not measured.
A command that acts while most nodes are away needs `ca.key`. An epoch made by hand must be copied to most hosts, and a node that starts before then waits for it.

## What is left
- A node that missed a revocation [still serves that token](bugs/stale-node-serves-a-revoked-token.md) until it has the file.
- The keys of most voters of an epoch can mislead a copy that is still at that epoch. So can, of three nodes, one key together with a revoked token. No other copy takes that file (`BOTH` in the model).
  Two runs look alike to the stale node C. In one, B is dead and an operator makes a change with A and C. In the other, A and B have revoked that token, and a thief plays A. Only four voters, or `ca.key` on every change, could tell them apart.
  Since 0.6.0 the thief [must also answer at A's address](bugs/stale-voter-signed.md). The test is `known_bug_one_key_and_a_revoked_token_mislead_a_stale_node_from_that_nodes_address`.
- A node that was down at `upgrade finalize` takes any file until it has followed that epoch. It cannot tell that run from one that was never finalized, in which 0.3.0 makes unsigned epochs (`known_bug_a_copy_from_before_the_upgrade_was_finalized_takes_any_file`).
- Addresses are each host's own. Those with which a node is added [are signed since 0.6.0](bugs/unsigned-addresses.md).
- Tokens are bearer secrets. Whoever runs an active node's key at that node's address is sent the operator's token by the next command.
