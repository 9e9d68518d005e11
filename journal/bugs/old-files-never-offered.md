# A node with an old cluster file was never offered the new one

**How it showed.** Two nodes of three were replaced, and then all three hosts were restored from backups that included their cluster files. They formed a second group and spent money twice, although the real group was up and kept calling one of them.
In another run a retired node came back with its old file, and an operator wrote off the two nodes that this file named. That passed over the successor, which was up and had the only good copy.

**The cause.** A node compared files only with a random active peer, every five seconds. A retired node was never picked. And a node turned away a caller that its file did not list, without learning anything from the call.

**The fix.**
- The greeting carries the caller's epoch. A node that is greeted with another file than its own compares files with the caller at once. So does a caller that is turned away.
- Three active nodes try each retired node twice a second, for ever.
- Sending a file is a race, so the greeting alone is enough to stop a node. One that is greeted with a later epoch in its first ten seconds takes no frames until it has that file, and `status` says so.
- A node refuses a release or a write-off while it knows of an epoch that it lacks.

A group that starts with no proof of its disks listens for a while before it goes on. That is the time in which the call or the file must arrive.

**What it costs.** A retired node's address gets six attempts to connect each second, from the whole cluster. A node that starts with an old file and cannot write the new one waits until that is copied to it.

**What is left.** If [every active node](old-files-wider.md) of an old file is restored with it, and no node with a newer file reaches any of them while they listen, they can still form a second group.
All that they can read or hear is the same as after a power cut on the day of the backup. No wait of any fixed length tells the two apart. It would take an operator's word after every power cut, or a witness that is never restored with the nodes.
Their [masters now tell them](masters-remember-the-epoch.md), if those remember. To avoid it, give a restored host the newest file before it starts.

**The tests** are `hosts_that_were_all_replaced_and_are_restored_get_the_newest_file` and `a_write_off_on_a_retired_host_does_not_pass_over_its_successor` in `crates/cli/tests/cluster/old_files.rs`, and the greeting's in `crates/node/src/peers/tests/editions.rs`.
