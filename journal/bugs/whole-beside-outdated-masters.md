# `whole` passed while separate masters counted one that had gone

**Found by** reading how nodes make up the number of [masters that have no sources](liar-among-sourceless-masters.md).

**How it showed.** The node with the fourth master was drained, and the three separate masters were not given the new file. `status` called the cluster whole, and the loss of one of them stopped all payments.

**The cause.** Separate masters take no epochs, and nothing compared their lists with the nodes'.

**The fix, in part.** A master's status has a digest of the masters that it counts in its region. `whole` and `healed` wait while a separate one's differs, and name it.
The stop remains until it gets the file. A new master comes with an address and keys, which a node's word must not give it.

**The tests.** `whole_waits_until_separate_masters_count…` and `known_bug_separate_masters_do_not_hear…` in `cli/tests/cluster/master_quorums.rs`.
