# A node on an old disk began a line below what had been said

## How it showed
Each story ends with a step of all sources far back, after which `Now` went back.

- Of three nodes one was down, and the others told the time. They stopped, and one came back on an old or empty disk, beside the first.
- A node helped to [establish a cluster file](file-that-a-quorum-missed.md), and was restored with the one before. With two that had never had the new file it was a quorum.
- A retired node came back on an old or empty disk, and [let its successors in](forgetful-sponsors.md).

## The cause
Those that begin a line share a node with those that told the last time, and it may be only one. That node was believed although its disk could be an old one.
Replicas never assume that: they recover first. The first story shows that no change of the nodes is needed.

## The fix
The clock takes the replicas' verdict, since the saved proof is on their disk. A node that has yet to join is *doubted* while any of its replicas recovers without a mark to prove the disk (`Memory` in `engine/src/ports/mod.rs`).
So is one that has never joined on this disk and lacks a replica that the file wants there, since an empty disk has none that would recover.
It counts towards a new line only if nobody is missing. And one node that agrees must be a *sponsor*, which has joined, or has replicas and is not doubted. Without one, the retired must agree too.
That is `those_that_count` in `engine/src/lane/joining.rs`. It takes the place of the newcomers' own rule.

The replicas' verdict is not enough by itself, either way:

- **It is too harsh on a node that has joined.** One held or damaged replica beside a dead node made the next step, or restart of the processes, stop every group.
  So the era in which the clock joined is saved with the proof, and the node is not doubted while its mark bears that era out.
- **It is too kind to an idle node.** Its backup has all of the log, so the mark proved it, with a saved time from long before. The mark now keeps the last saved proof too, and a start goes by the higher.

To establish a file only with a node to spare was weighed. It mends only the second story, and three nodes could never establish the replacement of a dead one.

## What it costs
- After a power cut with a node missing, `Now` waits for that node or for `release`. The groups did so already.
- A node with one held replica is doubted as a whole until it has joined, which beside a missing node takes two machines that serve. If it finds none, groups that could have served wait too, for that `release` or a `drain`.
  So it is if the others restart just as it reboots, and always in a cluster of three, where it matters only with one replica for each group.
- If two machines with some group's majority are gone and the rest have rebooted, `drain` may no longer be enough for the other groups. It also takes the write-off, or a start of the two on empty folders.
- A clock's answer is a byte longer, the file `proved-past` 8 bytes and the mark 20.

`status` names the silent nodes, and among them the retired if a sponsor is lacking.

## What is left
A node without replicas has nobody to doubt its disk. It is no sponsor, but it counts towards a quorum (`known_bug_a_node_without_replicas_completes_a_quorum_from_an_old_disk`).
We tried not to count it. It could then never be cleared, since neither a mark nor a `release` speaks of it, and beside a dead node a mere step stopped a group that had its majority
(`a_doubt_that_no_referee_can_settle_does_not_spoil_the_next_step`), as did a power cut that had been released (`a_release_ends_the_wait_for_a_node_that_is_not_listed`).

So it is with a node whose replicas recover without the missing nodes, because it shares no group with them. Their logs catch up, but nobody present knows the time that it told
(`known_bug_an_old_disk_whose_replicas_need_no_missing_node_begins_a_line`).

The remedy for both would be to go by the mark alone, and let `release` clear a node as well as a replica. Without that word, every power cut with a node missing would need a `drain`. It has not been built.

## The tests
They are in `sim/tests/clocks/old_disks.rs`. `models/memory.pml` finds the bug with `OLD_DISK_COUNTS`, and `models/sponsor.pml` with `OLD_DISK_SPONSORS`.
