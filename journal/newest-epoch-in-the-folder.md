# The data folder keeps the newest epoch, and each epoch names its author

## An older file was put back

**The problem.** An independent test had configuration management put yesterday's cluster file on every host. Running nodes ignored it, and `status` stayed green.
After the next restart a revoked token was answered, and no shard served, since the masters knew of an epoch that no longer existed anywhere.

| option | verdict |
|---|---|
| Running nodes write their file back. | Half of it. It does nothing for a file that is put back while they are stopped. |
| Refuse to start on an older file. | Safe, but a stop that needs an operator, who has no newer file to give. |
| Move the history out of the cluster file. | The cleanest, but clients and commands read it there, and every deployment would change. |
| **Keep each epoch in the data folder. Take the history from there if it is newer, and write it back.** | Chosen. The folder already had a copy, for the values that never change. |

Addresses and settings still come from the file, so a template with an old epoch can carry an edit. A node that the older file does not list looks where `add-node` would have put its folder. If its `data_dir` was edited too, it says that it is not listed.
The copy is saved on a thread of its own. Saving it under the lock for following would have let a hung data disk keep the node from every later epoch.

A parted file cannot be merged, and giving a node the other file is how the runbook mends that. So it is taken if it is as new, and undoes no revocation or write-off. Anything else, and taking back an epoch that was made by hand, needs `--take-file`.

## Who gave a command

Only the logs said. An epoch now has an author, inside the signed history. Files without authors hash as before.

A name that the command merely states could be another's. Having each voter stamp its caller's name fails too: a command that completes an interrupted change must propose the very same value, or two epochs could be chosen.
So a voter takes its caller's name, or another's with the signature of a voter that has accepted that change. Promises now carry that signature.

A release or resume is given when no majority may exist, so it cannot be an epoch. Each node keeps those in its folder, and waits at most a second for the disk.
