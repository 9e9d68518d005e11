# Masters inside the nodes, and how they move

**The problem.** The manual put a master on each of the first three hosts. `drain` and `replace` knew nothing of masters. So an operator who replaced those hosts, and switched them off, stopped all payments a minute later, while `status` exited with 0.
Masters that only slew make that worse: nodes stop 10 s after they lose a quorum, and a master's disk now matters.

## Who is a master

| option | why not |
|---|---|
| Every node runs one | 600 masters that all ask each other, and a quorum that changes with every new node. |
| The first seven active nodes, computed from the file | A drain of three nodes changes three masters in one epoch. Quorums of the two lists then need not share a master. |
| The same, but each epoch takes one step toward that set | It needs no new field. But any epoch would take a step, such as a new token a millisecond after the last step. |
| **An epoch starts or stops one, by name** (`master_from`, `master_until`) | Chosen. The steps are voted on and signed like any other change, and nothing else moves a master. |

The command waits until a quorum has the last step's epoch, and has served on an unchanged list for 11 s, before each step. That is a sample's life, and time enough for the nodes to tell a new master their counts.
It watches for those 11 s itself and keeps no state, so an interrupted or repeated command cannot shorten them. A replacement costs two steps, 22 s.

My first version asked only whether they served. But masters that have missed two steps serve too, by a list whose quorums need not meet the new ones.

A region wants 3 × `liars` + 1 masters, and at least three, as far as its machines go. At the least number, 2 × `liars` + 1, the successor starts before the old one stops, since the file would otherwise be invalid.
`init` refuses a region that is too small, where it could have lowered `liars`.

If most masters are lost, no step is possible. `move-masters --without-majority` then makes them all in one epoch, on the operator's word that the old ones are off. It refuses if one of them answers.

## Keys

0.4.0 had one key for all, so a retired host could answer for every master. [An earlier attempt](bugs/old-keys.md#an-attempt-keys-from-the-nodes-own-keys) took keys from the nodes' certificates, and could stop a sound cluster.

Now the operator's `ntp.key` gives each master a secret, and a secret gives a key for each key id. An id is a hash of the two names, so a master needs no list of askers. That was enough for separate masters.
It failed for masters in nodes: a node's file is written when it joins, and cannot have keys for a master that joins later.

| option | why not |
|---|---|
| Copy new files to every host at each move | `replace` would need a step on 600 hosts. |
| Fetch the key over the peer port | A node would need a peer's TLS before it had the time, and a place on disk for what it fetched. |
| Public keys in the cluster file, and a handshake as in NTS | It is a second protocol, for the same result. |
| **Both directions of a pair follow from the elder node's secret** | Chosen. The elder derives them, and the younger's file has them. Among 600 nodes the last file has 1,200 keys. |

My first draft used one key for both directions. A node's own question could then be sent back to its master, and that answer passed off as the peer's. The two directions now have different labels.
A second mistake was found by the test of the stolen keys: a command on a master's host signed with that master's secret, and so could not ask it.

A host that still has `ntp.key` derives its keys from that, so an upgrade needs no new files. Such a host can speak for every master until the operator takes the file away and replaces it. No release can do that for them.
A retired host can also still *ask*, and so tell the masters of an epoch that does not exist. To refuse it, a separate master would need the newest cluster file, which nothing brings to its host.

## Tests

`crates/cli/tests/cluster/node_masters.rs` replaces all three first machines, each host holding only its own keys. It also replaces a dead one under load, and brings back the survivor of a write-off.
The steps have no model of their own, and the simulator does not run them. They rest on the argument for one change at a time.
