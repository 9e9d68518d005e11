# A host file, and state that only epochs change

**The problem.** One cluster file was both configuration and state. An operator's trial of 0.4.0 counted 15 copies of files for three nodes, and 45 for nine more. A node had to be able to write the file, so it could be no read-only mount.
Settings that decide safety were each host's own: one host had `liars = 0` and `trust_disks = true`, and `status` showed nothing. And a file with five years of `rebalance` had 3.76 MB, where every change is refused at 4 MiB, even a revocation.

**What was built.**
- A *host file* has a name, its keys, and the cluster as it was when the file was made. The node keeps what has happened since as state, and reads only the history from that (`cluster/src/host_file.rs`).
- `meridian set` puts an *edit* of a setting or an address into the history, so the voters' signatures cover it. Each copy applies it once (`edits.rs`).
- `add-node` leaves the new host's file with one node, sealed, and prints a token that fetches it once (`secrets/join_token.rs`).
- Old pins and authors are folded into a line for each epoch (`folded.rs`).

## What a host file holds
The plan was the cluster's id and some seeds, from which the node would fetch the rest. A node whose volume is empty would then take its whole state from the network, with nothing to check it against: one stolen key could give it other members, or `liars = 0`.
A majority of the seeds would do only until those had been replaced. With the file inside, a node starts as one that has missed some epochs, which the proofs, the census and the masters already cover. So no rule of protocol is new. The cost is about 250 bytes for each node.

## Who signs a new node's certificate
| option | why not |
|---|---|
| The nodes, for a request with the token | Each would need `ca.key`, and one stolen node could make a majority. |
| The operator's command, while it waits | The host must then join while the command runs. |
| The keys are in the token | It could not be for one use. |
| The sealed keys are in the epoch | Every auditor could keep them, and a token that leaks a year later would open them. |
| Every node holds the sealed file | One use would need a vote, which only an operator's token can ask for. |

So one node holds it, and deletes it before it answers. If that node is down, or the answer is lost, `invite` makes another. The host has no authority's certificate yet, and checks none: the seal proves who made the file.
Someone on the path can use the invitation up, and learns nothing by it.

## Folding
| option | bytes for a pin | why not |
|---|---|---|
| A signed checkpoint of the placement | none after it | Old disks ask where a group has ever been since some epoch. A copy from before the checkpoint could no longer tell whether it had parted. |
| Compression | not measured | A caller's text would need another bound on memory, and nobody could read the file. |
| A line for each epoch | about 11, from 60 | Chosen. No digest or signature changes. |

Ten years of two rebalances a day, of 16 pins each, take under 1.5 MB in the test. Pins also leave 512 KiB of the message free, so a file that is full of them can still revoke a token or replace a node.

## What is left
- A host with no host file can still edit its settings, as 0.4.0's manual said. `status` now shows the difference.
- Separate masters take no epochs, and adding one is still an edit of every file, since each node needs a time key for it.
- A running client keeps a node's old address.
