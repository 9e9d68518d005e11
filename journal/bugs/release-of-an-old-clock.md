# A release let a clock trust an old disk, although its replicas refused

**How it showed.** Two nodes of three told the time while the third was down. Both died, and the sources stepped back by 70 s. One came back from a backup, and an operator ran `release`.
Its replicas [refused](release-of-a-restored-leader.md), since its masters knew of a later state of the disk. Its clock took the word, and `Now` went back by 67 s.

**The cause.** The command speaks to [the clock](old-disk-begins-a-line.md) and to each replica apart, and only the replicas asked the masters.

**The fix.** The clock ignores a release on the same grounds (`take_clock_word` in `engine/src/lane/joining.rs`), and the node's log says so. A write-off of the missing node still ends the wait.

The command's refusal also proposed a write-off of all the nodes that the replicas wait for. Those that wait for [a newer cluster file](masters-remember-the-epoch.md) name their own node, which is up and cannot be written off.
It now says of them what `status` does.

**What it costs.** A clock whose `proved-past` is damaged needs that write-off too. Masters that do not remember are no help here [either](release-of-a-restored-leader.md#what-is-left).

**The tests** are `a_release_does_not_let_a_clock_trust_a_disk_that_its_masters_know_to_be_old` in `sim/tests/clocks/old_disks.rs`, and `restored_hosts_that_no_newer_node_reaches_learn_from_their_masters_that_they_must_wait` in `cli/tests/cluster/old_files.rs`.
No model has changed, since `models/memory.pml` has no operator.
