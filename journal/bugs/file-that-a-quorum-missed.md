# A quorum that had missed a new cluster file forgot a time

## How it showed
Three nodes of five were down, and a new cluster file moved the one group to the other two. Those answered `Now` for 80 s and stopped. The sources stepped back by 70 s, and the three started
with their old file. After their wait they served from below those answers.

## The cause
A clock needs [support](time-told-by-two.md) from nodes without which no new line can begin, such as half of a group. By the new file the two were that. By the old one nobody had to wait for them.

## The fix
The three cannot know of the file, so the two must not rely on it. The nodes and places that a file adds count as support only once it is *established*. That is when nodes which are support
by the older file have said that they have the new one. An answer from a newer file counts for no quorum, so no line can then begin by the older.

A lane asks at once when its file changes, and each answer passes on what its sender knows to be established. Nothing is saved: after a restart of all, the nodes that may begin a line are also enough to establish their file.

## What it costs
A clock's answer is 4 bytes longer, and each change of the file costs a round of questions. Nodes that are support only by a change which half of no earlier group has heard of refuse after 13 s. No group can have moved to them.

A node that helped to establish a file may come back with the older one, as from a backup. That [needed a rule of its own](old-disk-begins-a-line.md).

## The tests
`a_quorum_that_missed_a_new_cluster_file_forgets_no_time` and `a_new_place_is_support_once_the_old_one_has_the_file`, in `sim/tests/clocks/support.rs`.
`models/memory.pml` finds the bug with `NEW_PLACE_COUNTS_AT_ONCE`.
