# Draining two missing machines forgot a time

## How it showed
Two machines were half of a group, and so their own support. They told the time for 80 s while the other three were down, and died. The sources stepped back by 70 s, and the three started.
They rightly waited. An operator drained the two, and the three began a line at once, below what had been said.

## The cause
No new line waited for a retired node. But to retire a node does not undo what it told while it was active.

We had argued that no rule could end this: the three see the same if the two died with them and nothing stepped, and then they must go on. That shows only that somebody must decide.
It need not be `drain`, which everywhere else gives up nothing. A first attempt waited for all silent retired nodes that were half of a group, and so for ever, since a write-off spoke only to replicas.

## The fix
Each node saves, with its proof, the epoch of the last cluster file with which it had joined. If a silent node has been retired since the newest of those, a line must be able to begin by that file too
(`lacking_before` in `engine/src/lane/joining.rs`). Nodes that were retired earlier are not waited for.

`release --write-off` goes to the clocks as well, whether or not a group waits, and ends the wait. A lane tells it in its answers, for nodes that start later. It forgets it when it hears the node, when two machines serve again, and at a restart.

**Two that were drained while the rest served** were still forgotten, if they were only cut off. The rest had joined with the new file at once, and the two went on by the old one. One drained machine beside one that was merely cut off did the same.
So the saved epoch now passes a file only when that is *closed* (`close_files`): the nodes that have not shown a newer one are not two machines with their own support, or none of them is retired.
A node that is written off does not count, nor does a successor that no other node has met. A lane asks the rest until then, and learns from any answer what others have closed. A new line must be able to begin by every file that is open.

The first version counted successors that had never joined. Three stories of a restart during a replacement then stopped.

Two faults of the commands were found later. Drained nodes that hold no replica could be switched off before they had been asked, and were then waited for, so `drain` of two or more now lasts at least 2 s.
And the write-off that `drain` printed was refused if any other node was silent, even one that was retired long ago. It now names them all.

## What it costs
If the clocks wait for two machines, `drain` no longer ends that without a write-off. Where a group has lost its majority that was needed anyway. It must be repeated if the survivors restart before they serve.
`with_no_majority_a_step_waits_until_the_missing_nodes_are_retired_and_written_off` used to end with the drain alone.

If two silent machines are drained, and had shared a group or were half of the cluster, the next power cut waits for them. So does the next step of all sources, although every active node is up, as in seed 16106452
(`known_bug_a_step_after_two_dead_machines_were_replaced_stops_the_clocks`). That may be months later, so `drain` warns of it, though it names only the restart. A write-off at any time prevents or ends it
(`a_write_off_of_two_replaced_machines_prevents_or_ends_the_wait_after_a_step`).
Until then each lane sends them a question a second. One dead machine that is replaced costs nothing, unless another is missing too, or all nodes stop within the round trip in which the file is closed.
A node that has yet to take the new file counts as missing. In seed 16303652 one still answered by the old file when it died, 2 s after the first, so that file stayed open for the two.
Of 1,900 seeds, 43 need a write-off for the clocks, against 34 without this.

## What is left
After the write-off `Now` can still go back, as the command warns (`known_bug_a_write_off_of_two_machines_forgets_the_time_that_they_told`). The rest read the same as if the two had died with them and nothing had stepped.
Only the lost know better, and a write-off is the decision not to wait for them.

By the source, and with no test: a successor that has lost its disk is not waited for, while a file from before its time is open. [One that was let in on an old file](successor-on-an-old-file.md) is mended.

## The tests
`draining_two_missing_machines_that_held_half_a_group_forgets_no_time`, `machines_that_are_drained_while_cut_off_tell_no_time_that_is_forgotten`, `only_a_write_off_ends_the_wait_for_two_drained_machines` and `no_restart_waits_for_drained_machines_that_were_written_off`
are in `sim/tests/clocks/old_disks.rs`. `models/memory.pml` finds the bug with `DRAIN_ENDS_THE_WAIT`. It has the rule for one file, and not the asking.
`sim/tests/clocks/retiring.rs` has the ordinary drains and replacements. Its last story shows the need for the 2 s, but no test fails if the command omits them.
`the_write_off_that_a_drain_of_silent_nodes_suggests_is_taken` is in `cli/tests/cluster/resizing.rs`.
