# A used invitation worked again after an old disk

**Who found it.** An outside check of 0.5.0.

**How it showed.** The node that held an invitation was put back to a snapshot of its disk. The used token then fetched a node's keys a second time.

**The cause.** An invitation counted as unused if its file was in the data folder.

**The fix.** The list of unused ones is in shared memory, under the id of the node's mark. So it outlives a restart, and ends with a reboot or a restored machine. To drop them only when the log looks old would miss a snapshot since which nothing was logged.

A revoked node could also be invited, with `--to`, and an earlier invitation outlived the revocation. The host file is now refused where it is made, and the node checks the name again as it gives one out.

**The tests.** `neither_an_old_disk_nor_old_memory_brings_back_a_used_invitation`, and `a_revoked_node_gets_no_invitation_and_an_earlier_one_ends`.

**The cost.** If the node that holds an invitation reboots, the operator must run `invite` again.
