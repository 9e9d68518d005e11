# A node exited when another program filled its disk

**Who found it.** The work on [disks that fill](../disks-that-fill.md), which left it open.

**How it showed.** A program wrote faster than the node looks at its room. The node's next write failed, and it exited with 74, which its unit does not restart. Its time master went with it.

**The cause.** Every failed write was taken to leave the disk in an unknown state. That is true of a sync. A write that is refused for room has only written less than it was given.

**The fix.** Once a node has started, such a write waits and is made again. The rest of the node already bears a disk that hangs.
A ballast file would only have put it off, since the other program takes whatever is freed.

**The test** is `a_node_outlasts_another_program_that_takes_all_inodes`, on a real file system that has run out of inodes. With bytes, the node mostly looked in time.

**The cost.** None while there is room. A file system that reports a full disk only at the sync, as NFS can, still ends the node.
