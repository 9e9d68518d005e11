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

## What it costs
If the clocks wait for two machines, `drain` no longer ends that without a write-off. Where a group has lost its majority that was needed anyway. It must be repeated if the survivors restart before they serve.
`with_no_majority_a_step_waits_until_the_missing_nodes_are_retired_and_written_off` used to end with the drain alone.

## What is left
After the write-off `Now` can still go back, as the command warns. Only the lost know better.

So it can if the two are only cut off, and are drained while the rest serve. The rest have then joined with the new file, and the two go on by the old one
(`known_bug_two_machines_that_are_drained_while_cut_off_tell_a_time_that_is_forgotten`). Stop a node that you cannot reach before you drain it.
The saved epoch could be held back until such nodes are heard or written off. That was not built: the wait would come at the next power cut, perhaps months after a drain that seemed complete.

## The tests
`draining_two_missing_machines_that_held_half_a_group_forgets_no_time` and `only_a_write_off_ends_the_wait_for_two_drained_machines` are in `sim/tests/clocks/old_disks.rs`. `models/memory.pml` finds the bug with `DRAIN_ENDS_THE_WAIT`.
