# One flipped bit in one master's tallies held every group

**How it showed.** On real processes, one bit was flipped in a stopped master's file of tallies, in the count that stands for the cluster file's epoch. The master was started again, and the nodes were started without their marks, as after a power cut.
Every group was held, waiting for a cluster file that had never existed.

**The cause.** The records had no checksum. A referee never lowers a count, and [one master is believed](masters-remember-the-epoch.md) about the epoch. A bit that lowered a count would have been believed too, and could have made the referee vouch for a restored node.

**The fix.** Each record has a CRC-32, in the masters' files and in those that nodes keep for their peers. One that fails it is left out. The referee has then forgotten that tally, as it would have in a reboot.

**What it costs.** The records' format has changed, so a referee forgets those that an earlier program left. A master or a node computes one more checksum of 28 bytes for each question.

**What is left.** A count that goes wrong in a running master's memory is still believed. The [runbook](../../docs/runbook.md) has the way out, which is that for a lost cluster file.

**The test** is `no_flipped_bit_in_a_file_of_tallies_is_believed`, in `crates/time/src/lib.rs`.
