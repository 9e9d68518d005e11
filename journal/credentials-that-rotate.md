# Credentials that rotate

**How it showed.** A token was changed by rewriting its file and restarting the nodes in turn. A node knew one token for each role, so between the first restart
and the last, a third to two thirds of payments were denied. Any payer could debit the issuer. A second authority in `ca.pem` was ignored.

## Where tokens live
| option | verdict |
|---|---|
| A file on each host that nodes read again | It allows two tokens at once. But a revocation is then a copy to 600 hosts, and misses one that is down. |
| Signed tokens, such as JWTs | Adding one needs no word to the nodes. Revoking one does, so the list is needed anyway, and a signature costs tens of microseconds. |
| Records in the ledger | A group with no leader would then keep out the operator who has come to mend it. |
| **Hashes in the cluster file** | Chosen. Its epochs are already agreed by a majority, passed between nodes, and awaited by a node that starts behind. `models/epoch.pml` does not care what a change holds. |

Three things followed from that choice.
- **A node that is behind must not deny a new token**, since a denial is final. Refusing every unknown token as "try elsewhere" would turn a typing error into a timeout. So a token names the epoch that adds it, and only a node below that epoch refuses.
  If a rival command takes that epoch first, [the secret is made again](bugs/token-named-too-low-an-epoch.md).
- **Nodes used the operator's token to pass the file to each other.** They would have lost each other at its first rotation. They now show their certificates on the API port, which are good for four calls.
- **A stream cannot simply be cut.** Clients take a denial to mean that no unanswered transfer had an effect. So a stream whose token ends stops reading, answers what it took, and only then is denied.

## A retired node's key
It cannot stop working at the retirement, because the node still has to hand over its replicas, and to say that it has the new file. So revocation is a later epoch, which `drain` makes when every group is in place.
A node that never answered is left to the operator: others' clocks may wait for its word. A revocation list in the X.509 form would have needed `ca.key` for every drain, and its own way to every node.

## What it costs
Each call of one request has its token checked, and a stream only when it opens. Five runs of a million checks each, on a busy host, in the optimised dev profile:

| | nanoseconds |
|---|---|
| Before: three comparisons in constant time | 332 to 412 |
| Now: one SHA-256, and a lookup among 1,000 tokens | 246 to 271 |
| A transfer's debits, with no list | 2 to 3 |
| with one range | 5 to 6 |
| with 1,000 ranges | 24 to 29 |

So a cache for each connection, which was the first plan, was not built. With 200 callers and 20,000 single calls a second, three alternating runs confirmed 11,000 to 12,000 a core-second with an unlimited token,
and 10,300 to 12,800 with 1,000 ranges. The host's noise hides any difference.

## What an attack found
The tests are in `cli/tests/cluster/revocations.rs`.

- **A node that could not save the cluster file took a revoked token for ever,** while it reached every peer and passed payments on. It now ends those tokens before it tries to save.
- **A revoked node that still ran blocked a write-off.** The command saw it up, and the survivor waited for it. The advice then was to write off the survivor too. It now names the cause, and says to stop that node and name it.
  Lifting the revocation instead needs a majority of the active nodes, which is what has just been lost.
- These held: a revoked node with the only copy takes over, revoked hosts that are restored get the newest file, and a power cut does not wait for a revoked node.
- By reading: restored hosts take no file from a node that their own file revokes, and no node reaches hosts that have an old authority. Only the masters' epoch stops those from forming a second group.

## What is left
- Limits are for each role, not for each token. A lane's room for transfers is proved from three budgets.
- Who gave a command is only in the nodes' logs, which can drop lines.
- Clients do not check revocations: see [old keys](bugs/old-keys.md).
- A node that is cut off accepts a revoked token until it has reached a peer and fetched the file. With an operator's token, that [was enough](bugs/forged-cluster-file.md) to give it a false file.
