# Disks that fill

**How it showed.** Three nodes on disks of 400 MiB, at 40,000 transfers a second. `status` said nothing at 98%, and then all three exited with 74, so reads stopped too.

## What a node must still be able to write
Refusing transfers does not stop all writing. Strong reads commit entries, leases are logged, and the log grows to 2.7 GB before it is recycled.
So a reserve of "5% of the disk" would only have put the exit off. The reserve is therefore worked out from what can still come: the rest of the log's growth,
and twice a checkpoint of all that is unsaved. On a disk of 400 MiB the usual log cannot fit at all, so a start gives the log at most a quarter of the room that it finds.
A share of the disk was also wrong the other way: a laptop that is 96% full has 20 GB free, and should run a demo.

## Who refuses
| option | why not |
|---|---|
| Each node refuses the calls that reach it | Its replicas still get the other nodes' transfers. It also cannot tell a retry from a new transfer. |
| The leader refuses if any voter is short | One full node would stop all its groups, which is worse than its exit was. |
| The leader refuses if it is short itself | Two full followers would exit, and take the group with them. |
| **The leader refuses unless a majority of the voters have room and keep up** | Chosen. Each frame has one more byte, for its sender's room. |

A refusal promises that nothing changed, and a plain answer from a leader cannot promise that: a late copy of the request may reach it after room has been made.
The ledger already logs *rejections* for that reason, for a balance that would overflow. A full disk is one more cause of a rejection, at the owner or as a participant's vote.
So the commit protocol has no new step, and there is no new model. It costs a small record for each refused try, which the log recycles.

## The one full follower
While the other two carry the load, it would follow them until it exited. Its first design had the follower drop appends, as one with a stuck store does. But when all three disks are full that stops
reads, and a follower cannot tell the two cases apart. The leader can, so it withholds entries from a full voter only while it takes transfers, or if the voter is far behind.

The first rule for "keeps up" was the one that handovers use. On a busy host it then refused for a moment with only one disk low, as it also must just after an election, when no follower has matched yet. It now allows 2 s and 1,024 entries.

## Merges
A merge writes its runs again before it frees them, and the largest is most of a book. Keeping room for that would take a sixth of the disk for good. A merge only makes reads faster, so it is put off instead, until twice its size is spare.

## On real file systems
Disks of 150, 400 and 400 MiB, at 40,000 transfers a second. The small one gave up its leads, and stopped growing at 86% with nothing missed. The others warned from 56%, refused from 63%, and stayed at 64% through 30 s of refused load, while
every read that was tried succeeded. When all three were grown, payments resumed within a second, the small node caught up, and the history had no violation.

## What an attack found
`sim/tests/commit/full_disks.rs` fills and empties disks in turn while every frame comes twice, up to 300 ms apart. Transfers held. Openings did not: their refusal was a plain answer,
and the sixth of 200 was refused and then opened by its copy. They are now logged as rejections too. The seeds still draw no full disk.

## What is left
- Another program can fill the disk faster than a node looks, and take the floor too. Its writes then [wait for room](bugs/another-program-filled-the-disk.md).
- A voter that has fallen behind for want of room is of no use to a majority. With another voter down, the group serves no strong read until there is room.
- A full voter gets no stand-in. The alert asks for an operator.
