# `upgrade finalize` shut out a node whose disk hung

**Who found it.** An independent test of upgrades, on real processes.

**How it showed.** That node's callers got nothing for as long as its disk hung, where 1 s is promised.

**The cause.** Its peers refuse a node until it has saved the file with the new format. The command had been told of the hung disk, and went ahead.

**The fix.** It refuses, as it does beside a silent node, unless the node is named with `--without`. **The cost** is that an upgrade waits for the disk.

**The test** is `an_upgrade_is_not_finalized_beside_a_hung_disk…` in `crates/cli/src/operate/upgrade.rs`.

**What is left.** A disk counts as hung once a write has waited for a second. One that begins to hang just then still shuts its node out.
`known_bug_a_disk_that_hangs_as_the_upgrade_is_finalized_shuts_its_node_out` shows it, with a lock that holds up the saving of the file.

No fix was tried. A node could follow the new format before it has saved the file, but a restart would then forget a format under which it had voted.
Or its peers could go on speaking the old format to it, but they refuse it so that they may send the new one to all.
