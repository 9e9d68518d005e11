# Three replicas, three copies of the archive

Release 0.3.0 let repairs [turn three copies of history into one](bugs/one-object-for-all-replicas.md), and let a node [archive into a place of its own](bugs/unmounted-archive.md).
The mend had to keep the promise that a failing store stops no start, copy or payment. The options were weighed on paper, and only the chosen ones were built.

## Whose objects they are

| option | outcome |
|---|---|
| A copy is installed only once its objects are stored again | No. A store that is down would stop every repair, and a large archive would hold one up for hours. It was [later chosen](bugs/copies-of-unread-objects.md) for copies that replace sound history. |
| The receiver uploads under a new id, and rewrites the stub | No. The stub would forget that identical bytes exist, and a later copy could not reuse it. |
| **The stub stays as it is, and each node's copy has that node's number in its name** | Chosen. Stubs of 0.3.0 need no change, any node can find the other copies, and a node that is rebuilt twice finds its own already there. |

Nothing records that a copy was made. Parts are written in order, so a start reads the last one. A stub of 0.3.0 does not say who uploaded it, so every replica copies it, the uploader too.

## Whose store it is

A marker object that the first node writes was rejected: the odd node writes its own, and a mount can go after any check. Instead other nodes read the first chunk of each part that is written.
That costs a connection for each 4 MiB. It does not tell if all nodes lose the mount at once, as on one host, so an older object must be readable too, before and after.

## Mending from a replica with other runs

Replicas cut runs at different entries, and rows come only nearly in order, so no period of a peer's history equals a lost run.

| option | outcome |
|---|---|
| Rebuild the run as the peer's rows less those of our other runs | Not built. It would mend the most, but the stub's digest includes tallies that the base has since merged, so the result could not be checked. |
| Treat any bad object as damage | No. One bad bucket would take every vote at once. |
| **Give the replica up, on evidence that a peer is sound and that the group can spare it** | Chosen, since quarantine and copies did the rest. It could stop a group, so the replica [now keeps its vote](bugs/replica-given-up-for-an-object.md). |

## What went wrong

The first scrub mended a part from "any copy", which included the node's own. Under a lying store one read failed, the next succeeded, and the write then spoilt the only copy.
About one in five of the simulator's archive seeds showed it. Writing only from another node's copy still failed one seed in 300, where the store gave this node's bytes for that name.
So a part that was sound is written over only after 32 reads of it in a row have failed.

## What is left

- If every replica has a different bad object, in runs of its own, nothing is lost and nothing is mended. `status` names them.
- A copy that [replaces no history](bugs/copies-of-unread-objects.md) takes names that it has not read. A bad name is found as soon as it can be read, and is mended from the third replica.
- A mend stores the replica's whole archive again, and the old objects stay.

## Cost

Reasoned, not measured. A repair or a move reads and writes the replica's archive once more before `status` calls it whole. Each node reads all its objects daily, or continuously above 2.7 TB.
A replica that has fallen behind its leader's log stores the leader's archive again before it installs the copy. Between the upgrade and `upgrade finalize` nothing leaves the disks.
