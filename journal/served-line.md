# Passing on the id of a served time line

## The problem
`meridian chaos --seconds 1080 --seed 31` stopped after 11 minutes, and seed 101 after six. One of three nodes was dead, and another was rebooted on a copy of its disk from some minutes before.
Its replicas recovered, but its clock never joined, so no timestamp had a second machine.

[Beside a dead node](clock-beside-a-dead-node.md), two machines must each find the id of the references' line that they have saved, with at most one change of the cluster file since.
The copy was from before an addition and a drain, so its id did not count. An empty disk, which has no id, was already a known bug. So was a power cut that found all nodes but one two files behind.

## The options
| option | why it was chosen, or not |
|---|---|
| Let an id count across any number of files | A file in between may have named other sources. It does nothing for an empty disk, or one from before the id changed. |
| Believe the one machine that has the id | It may have been frozen for as long as the sources stepped back (`ONE_MACHINE_IS_ENOUGH` in `served_line.pml`). |
| Believe it if it says so twice, some polls apart | It needs no new message. But it rests on timing, and in a rolling upgrade one flag would have two meanings. |
| **Pass the id on** | Built. That a clock has joined under an id is a fact about the line, whoever tells it. Two machines must still hear the id from their own masters. It is one message of 13 bytes, in format 26, to a lane that waits to join. |

The model showed that this needs a second rule. A clock that was frozen through a step stays joined, and it used to save the new id at once. That did no harm while it took two such clocks.
Now it saves a new id only once a joined machine has borne it out, in answer to a question that it asked under that id.

All three stops are gone under the references. `a_disk_from_before_two_replacements_serves…` tells the first, for old and empty disks, founders and added nodes, with and without a step.

## What lost: a shorter wait for a quorum
With two or more machines missing, a quorum waits until their clocks must have stopped, which takes 18 s or more. We argued that a served line has already outlasted all others, and cut that wait to 6.1 s (`bb55a367`).
It ended `known_bug_three_missing_nodes…`. An attack then found two wrong answers, and it was taken out.

- **An id can return.** A node's id is the references' plus `time_offset_s`. When an offset was taken back, a node that had been down meanwhile told all that the first id was served. The quorum joined beside two cut-off nodes, and `Now` went back by 998 ms.
- **A slow answer bore out a new id from the old line.** One node was frozen through a step of 25 ms, and `Now` went back by 23 ms. A slow answer now counts only once its sender must have heard of the new id too.

The model had missed both, since it takes ids to be unique and has no round trips. Both stories are tests, in `sim/tests/clocks/dead_node.rs`.

## What is left
- The returning id gave a wrong `Now` before this change too: A is down while B and C use an offset, C dies, and B returns on an old disk and without the offset. An empty disk now does the same.
  It is a known bug (`known_bug_an_offset_that_is_lost…`). The masters would have to remember the offset to end it.
- Real servers name no line, so there an empty or old disk among three still waits. The survivor could tell the other what its disk had shown of their exclusion. That was not built.
- A reference that reboots beside a dead one still waits. An exclusion among the references would change their packets and their file, and one that has lost the time would still need a cold start of 22 s.
