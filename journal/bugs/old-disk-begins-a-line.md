# A node on an old disk began a line below what had been said

## How it showed
Each story ends with a step of all sources far back, after which `Now` went back.

- Of three nodes one was down, and the others told the time. They stopped, and one came back on an old or empty disk, beside the first.
- A node helped to [establish a cluster file](file-that-a-quorum-missed.md), and was restored with the one before. With two that had never had the new file it was a quorum.
- A retired node came back on an old or empty disk, and [let its successors in](forgetful-sponsors.md).

## The cause
Those that begin a line share a node with those that told the last time, and it may be only one. That node was believed although its disk could be an old one.
Replicas never assume that: they recover first. The first story shows that no change of the nodes is needed.

## The first fix, and its gap
The clock took the replicas' verdict, since the saved proof is on their disk: a node was *doubted* while one of its replicas recovered without a mark to prove the disk.
That missed a node without replicas, and one whose replicas recover without the missing nodes. Their logs catch up, but nobody present knows the time that the node told.

A group's log cannot carry that time. Any two machines may tell it, for 13 s with nobody else, and for good if they are support, although they share no group. To log it first would stop `Now` whenever a group stops.

## The fix
The clock goes by the mark (`Memory` in `engine/src/ports/mod.rs`). The era in which it joined is saved with the proof, and the node is trusted while its mark bears that era out. The mark keeps the last saved proof too, since a backup of an idle node has all of the log.
Any other node counts towards a new line only if nobody is missing (`lacking` in `engine/src/lane/joining.rs`). There are four ways out, so that an operator is needed only where a time may really be lost:

- **Every node has told it their proof** since its era began, and a replica has recovered, and [its clock is well past those](proof-heard-late.md). A leader's vouch speaks for up to four voters. Without this, a cluster of three stopped if one node died just after another had rebooted.
- **Two machines have seen no step** since their line last had support. Nothing was then told above the present time. Without this, retired nodes waited for the last of their successors, and not for the second.
- **`release`** says that the disk is no old one. It goes to the clocks too, with or without replicas, and holds only in the era that the command has read. It is refused for a disk that is plainly empty, or that [the masters know to be old](release-of-an-old-clock.md).
- **A write-off** gives up what the missing remember.

One node that agrees must also be a *sponsor*: it is trusted, or any one of its replicas has recovered. Without one, the retired must agree too.

To establish a file only with a node to spare was weighed. It mends only the second story, and three nodes could never establish the replacement of a dead one.

## What it costs
- After a power cut with a node missing, `Now` waits for that node or for `release`. The groups did so already, and the same command ends both waits.
- If a node is missing and another has rebooted, a step or a restart of the rest before that one has joined stops every group. That lasts about 18 s, or a minute under real servers. If the rest are no quorum, it takes `release`.
- An added node that has yet to join cannot be told from an emptied one. So if one of three is dead, and a fourth is added without draining it, a restart before that has joined takes a write-off.
- A clock's answer is 11 bytes longer, the file `proved-past` 8 bytes and the mark 24.

`status` names the silent nodes, the disks in doubt, and the commands.

## What is suspected
If both machines that told a time come back on old disks, and nobody is missing, that looks like a power cut. That has since been shown (`known_bug_two_old_disks_and_a_step_back_forget_a_time`). And where no master remembers the node, `release` trusts one that has its replicas, but whose `proved-past` is damaged.

## The tests
They are in `sim/tests/clocks/old_disks.rs`, from `a_node_on_an_old_or_empty_disk_begins_no_line_beside_a_missing_one` on, and the command's in `cli/tests/cluster/write_off.rs`. `models/memory.pml` finds the bug with `OLD_DISK_COUNTS` and `REPLICAS_CLEAR_A_DISK`, and `models/sponsor.pml` with `OLD_DISK_SPONSORS`.
