# Trusting disks, by choice

**The problem.** A node that dies in a power cut holds its groups until an operator writes it off, since a survivor's disk may be an old copy. Some operators know that none ever is.

| option | verdict |
|---|---|
| Count every start as proved | Six lines. But one old disk would then lose transfers even with all nodes up, and what the masters know would be ignored. |
| A standing `release` | Chosen. A start recovers as ever. After 2 s it goes on once most voters have reported, unless its host or its masters say that the disk is old. |

So a false statement loses a transfer only if the one other copy is also silent, and the masters are stock servers or have rebooted. `limit_a_trusted_disk_that_is_put_back…` shows that.

**What is not trusted.** A replica that had not rejoined before it stopped, since it may be half refilled. So a trusted start keeps the id under which it last rejoined, where others save 0, and a second power cut does not end the trust.
Nor is a folder that has moved to another machine.

**Write-offs.** A plain release [waits for a silent voter](bugs/second-group.md), which may have survived a write-off. That is just the wait which the switch is to end, so the operator must keep written-off nodes from starting unheard.

**The model** is `RELEASES` in `models/rejoin.pml`, which releases any replica on a good disk at any time. The seeds do not draw the switch, since their faults put disks back.

## What an attack found
Nothing within the operator's statement, by reading. But rot in the log's last write looks like a torn write, and such a disk was trusted though it had lost what it acknowledged. That is [mended](bugs/disks-that-were-wrongly-trusted.md).
