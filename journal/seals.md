# Seals and receipts

## The problem

An auditor had only the operator's word. The fingerprint covers state, and was the same after two payments that cancelled out. A lookup's final "no" could not be shown to another company.

Only the chosen design was built. The others were set aside by reasoning.

## Where the tree is made

| option | verdict |
|---|---|
| Each group hashes its commits, and a seal joins the groups' roots | It costs the commit path a hash for each outcome. The roots would depend on the layout, so a restore onto other shards could not reproduce them. |
| A node serves `Seal` and `Receipt` | The key would be on every node, and a node would sort gigabytes beside its payers. |
| **A command reads the feed up to a watermark** | Chosen. The watermark is what the clock gives: one final cut across all shards, with no pause. |

So there is no call in gRPC, HTTP or the clients. A receipt is a file of JSON that any web server can hand out, and a checker in Python has 90 lines.

## The order of the leaves

In the order of time, a tree can be built as the feed arrives, but proves no absence. A sparse tree over all identities proves an absence with one path, but it is no standard, and every outcome would update it at a random place for ever.
A tree for each period, sorted by identity, proves both. The order of two payments comes from their signed timestamps.
The price is a sort, and a proof of absence that grows by about 5 kB for each period of 100M outcomes. The key is a hash, so that a proof does not spell out its neighbours' wallets and ids.

## What is stored

My first plan kept 64 bytes of hashes for each outcome, and fetched the content from the cluster. But the packed event is smaller than those hashes, so the file keeps the events and one root for each 1,024.
A receipt hashes its block again. It then needs no cluster, and a sealed payment outlives the ledger's loss of it. The price is that an outcome's text can never change, which a test pins.

## When an absence is sound

| danger | answer |
|---|---|
| The deadline is after the last seal | `receipt` refuses. The proof states a time, and no deadline. |
| The same id comes again with a later deadline | The proof stays true, since it speaks only of its time. Once that outcome is sealed, `receipt` gives it instead. |
| A decline is filed in the next period | The proof says "not confirmed", and never "not seen". |
| A period is left out | The verifier follows the hashes, and states the first seal's start. |
| A write-off lost a payment before it was sealed | The feed's digest of losses changes, and the seal declares doubt. |
| It lost one that was sealed | The sealer reads those periods again. If they differ it stops, until the operator has a seal declare that. |
| A restore | The cluster's id changes, and both of the above apply. |

I first meant to mark only the period in which a loss is dated. But a loss runs from that date to the write-off, which can be periods later, and the feed tells only its start. So doubt lasts until the seal that notices it is signed.
That is wider than needed, and a write-off that loses nothing causes it too.

A local restore did not record its origin in the cluster file, so a new chain there would have proved the absence of what the old cluster had confirmed. It now does. One that an earlier release made does not, so [its first seal declares doubt](bugs/seals-of-old-restores-and-holds.md).
Loss beyond the ledger's assumptions, as when a majority of disks is rolled back unnoticed, reaches the feed only once an operator accepts it. So the sealer [looks for itself](bugs/sealed-beside-a-rollback.md) whether groups disagree. Of a loss that no group notices, `--recheck` finds only what was already sealed.

## Speed

On a busy host of 32 cores, a seal of 2.4 million outcomes took 4.0 s, and one of a single outcome 52 ms. A receipt of absence took 20 ms, and its check 9 ms. Each was run once.
The sort keeps 128 MiB in memory, and the index 72 bytes for each 1,024 outcomes. Its temporary files take 36 bytes more for each outcome than the result does.

## How it is checked

The tree's roots are those of Certificate Transparency's test vectors. Unit tests change every character of two receipts, offer every pair of true leaves as a proof of absence, and flip or cut every byte of a file of outcomes.
On real processes, a chain goes through a restore onto other shards and through a write-off that loses a payment, and `seal` is killed at twelve moments. A checker in Python, with the RFC's own algorithm and OpenSSL, agrees on receipts and refuses the same forgeries.
Of 31 ways to save a receipt or a key, those that keep its JSON and its text work. One that normalises the accents of a reference is refused, since it changes signed bytes.
