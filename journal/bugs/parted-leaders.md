# Parted cluster files kept two leaders apart

**How it showed.** Two forced changes made two epochs 1, and only one of them added a node. That node came to lead groups. With every node up and a leader in every group, 32 of 144 transfers got no outcome until the files were mended:
those between a group that it led and one that was led by a node with the other file. `status` exited with 0, and the runbook said that transfers go on.

**The cause.** A node exchanges no frames with one that its file lacks. It has no address for it, and cannot tell it from [a twin](parted-twins.md) with the same number. A Prepare goes from leader to leader.

**The fix.** That rule stays, and the new node leaves the lead to the nodes that both files have. It compares files with each peer that refuses its calls. If that peer's file has parted, lacks it, and has the peer as active, it tells its lanes so.
They then hand over their groups and are [last in line](unknown-is-not-unfit.md) for any, and clients are told to prefer another node. It keeps asking that peer, and takes its groups back once it has not found such a file for 5 s.
It still votes and takes replicas. Raft's election decides who leads, so no answer depends on any of this.

A node that offered its file to a peer with a lower epoch used to ignore a conflict. It now fetches that peer's file, and so reports it too.

**What it costs.** While the files are parted, the old nodes lead for the new ones, and each new node fetches such a peer's file up to four times a second.
Transfers with a new node's groups wait until it has called such a peer and has handed over.

## What is left

Two leaders still cannot talk if the new one reaches no voter that both files have, or if both files added nodes, since the old nodes then refuse each other too. Transfers between their groups wait until the files are mended. Nothing is lost.
`meridian status` compares the leaders' files, names two such leaders and the way out, and exits with 1.

To end that wait a node would have to talk to one that its file lacks. It would have to save whom it had taken for that number, and refuse any later file with another, or the twins would be back. That is a change of file, which is the operator's choice.

**What was tried.** A node took a parted file by itself if that had all of its own nodes and more, as the runbook's first step would choose. The transfer of the known bug then went through.
But one node with a forced epoch then overruled the two that had agreed on another: within 8 s both had dropped the agreed change, and had retired a node that only the forced file drained.
To ask for a majority first was not built. It would still undo the other side's forced change unasked, and that may hold the [mark of a survivor](power-cut-during-a-drain.md), without which written-off voters do not wait for it. Nor would it help where both files added nodes.

**The tests** are in `crates/cli/tests/cluster/spreading.rs`: `a_node_that_a_parted_file_lacks_leaves_the_lead_to_others_so_that_transfers_go_on`, `status_names_two_leaders_that_parted_files_keep_apart`,
and `known_bug_a_group_that_only_a_new_node_can_lead_is_cut_off_by_a_parted_file`.
