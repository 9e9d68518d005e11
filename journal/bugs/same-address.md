# A successor answered for the node that it had replaced

**How it showed.** A dead node was replaced by one at the same address. Later the other two nodes were lost. A write-off that left the retired node out was refused, because that node was silent.
One that named it was refused too, because it seemed to be up and to have a copy.

**The cause.** A survey asked each address in the cluster file, and took whatever answered for the node that the file lists there.

**The fix.** An answer counts only if it bears the name of the node that was asked. Otherwise that node is silent, and `status` says who has its address. A vote on the cluster file likewise names the node that is meant. It costs nothing.

**The test** is `a_successor_on_a_retired_nodes_address_does_not_answer_for_it` in `crates/cli/tests/cluster/old_files.rs`.
