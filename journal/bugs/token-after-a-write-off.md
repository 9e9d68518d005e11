# After a write-off of most nodes, no token could be added or revoked

**Who found it.** An independent test of [signed epochs](../signed-epochs.md), which caused it.

**How it showed.** Two nodes of three were written off. `token add` and `token revoke` then made their epochs and exited with 1, and the new token's secret was never shown.

**The cause.** The vote left out the written-off nodes. The wait until most nodes have saved the file did not.

**The fix.** Both ask `Canvass::written_off`.

A sole survivor that reboots waits for the write-off to be repeated, and so do changes of the file: its disk may be from before the others came back.

**The test** is `tokens_are_added_and_revoked_after_most_nodes_are_written_off`. **The cost** is one more survey while most nodes are silent.
