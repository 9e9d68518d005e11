# The old cluster can take payments beside a restored one

**Found by** a review of the runbook. It is open.

**How it shows.** A client that keeps the old addresses and token is confirmed there, and the new cluster never has that payment.

**Why no restore can prevent it.** Take two runs. In one, the old cluster is cut off from the backup's store and the operator, and nothing else happens. In the other, the operator also restores a copy of the backup.
The old nodes get the same messages in both. If they pay in the first, they pay in the second.

| option | why not |
|---|---|
| Nodes pay only under a lease from the backup's store | An outage of the store or of `backup` would stop all payments. A restore from a copy would pass it by. |
| `restore` stops the old nodes that it can reach | A backup has neither their addresses nor an operator's token. A drill, or a look at last week, would stop production. |
| `restore` refuses a backup that is still growing | That refuses every drill too, and misses a cluster that is cut off or comes back later. |

The new cluster has its own id, keys and tokens, so no node or client mixes the two. The runbook's first step is to stop the old nodes.

**The test** is `known_bug_the_old_cluster_takes_payments_beside_the_restored_one`.
