# A write-off passed over entries that a former leader had dropped as uncounted

**How it showed.** In a story. A leader of three sent a transfer to both followers and was cut off, and its counter froze. They committed and confirmed the transfer, lost their disks, and were written off.
The former leader took over without the transfer, although its disk had it.

**The cause.** A leader whose process runs on, and that may have been [restored](two-futures-of-a-term.md), drops the entries for which nobody has counted its copy. Only those that it dropped on a peer's word were [taken back](tail-between-write-offs.md) for an operator.

**The fix.** It remembers these too, and takes them back at a write-off of half the voters or more (`write_off` in `engine/src/replica/words.rs`). They are then compared like any tail.
A release, or a write-off of fewer, leaves them dropped. They may be second entries, and if they were committed, most of the other voters have them.

**The cost.** That write-off is refused, and must be said again.

**The test** is `a_write_off_brings_back_entries_that_nobody_had_counted` in `sim/tests/membership/second_entries.rs`.
