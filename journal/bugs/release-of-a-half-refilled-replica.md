# A release took a replica that was only half refilled

**Who found it.** A reader of the code suspected it. A scripted simulation then showed it.

**How it showed.** A and B confirm a transfer that C misses. B comes back on an empty disk, and installs a checkpoint from before the transfer. A dies before it has sent the log.
A release of B was accepted, with or without another reboot, and C was elected without the transfer. B's disk was just as it had been left, so an operator could well think the statement true.
A write-off of A said that it would lose nothing unless a disk was an older copy. The run had stock servers, which remember nothing of B's earlier disk.

**The cause.** A release refused a blank replica, but a replica stops being blank at its first checkpoint. Nothing on the disk said that it had been blank.

**The fix.** A replica that begins blank saves that it is *refilling*, until it has rejoined. Meanwhile it refuses a release, and a write-off counts it among the lost voters. A damaged replica begins blank too.

| where to save it | verdict |
|---|---|
| The node's file `incomplete`, when a folder is formatted | It misses a damaged replica. And it is cleared once the node's replicas have caught up, of which a drained node or a stand-in has none at first. |
| Refuse whenever `rejoined_in` is 0 | That also refuses a good disk after a second reboot, and every group of one replica. |
| The founding term as the last term led | Chosen. Nobody leads that term, and a replica that began blank has led none. The record keeps its layout. |

**What is left.** What nodes store may change only with the format. So before `upgrade finalize` the note is only in memory, and a restart loses it (`known_bug_before_finalize_a_release_of_a_half_refilled…`).

**The cost.** Such a group takes a write-off where a release was accepted.

**The tests** are in `crates/sim/tests/membership/half_refilled.rs`.
