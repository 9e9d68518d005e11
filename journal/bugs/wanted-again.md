# Replaced replicas served when the file wanted their nodes again

**How it showed.** A group moved from B and C to D and E, and confirmed a transfer. D and E were then drained, so the file wanted B and C again, but those were down. A, B and C came back from backups made before the first move, while D and E were paused.
They served at once, and a strong read missed the transfer.

**The cause.** A start guessed how far back to search from when the file had last given up one of its voters. If the file wanted them all again, it did not search. If the file had then sent the group to yet other nodes, it searched only those.

**The fix.** The log says how far back to go. Whenever a file lists other nodes for a group, its leader commits an entry with that epoch, once most voters have the file. No leader changes the members by a file that is older than the logged epoch.
So after any state of the log, the group can only have gone to nodes that were listed in that epoch or later, and a start asks them all. It counts no answer from a node whose file has a newer list, and none at all while its own file is older than its log.

**What it costs.** Each change of the file adds one entry to each group whose list it changes. A leader with an old file moves nothing until it has the newer one. A move that is called off before the group has logged that is waited for at the next whole restart.
If a file that most voters had is given up for one with a lower epoch, the group moves nothing until the file's epoch is as high, and `status --groups` says which epoch it needs. [The runbook raises it](mended-to-a-lower-epoch.md).
Members, reports and checkpoints are four bytes longer.

**The tests** are `replicas_that_are_wanted_again_wait_for_the_nodes_that_had_the_group` and `so_they_do_if_the_file_has_then_sent_the_group_elsewhere` in `crates/sim/tests/membership/searches.rs`, and two about older files in `crates/engine/src/replica/tests/starts.rs`.
`stand_in.pml` fails with `SEARCH_GOES_BY_VOTERS` and with `OLD_FILE_LEADS`.
