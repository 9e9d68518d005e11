# An old disk's exclusion let time go back, in two ways

**Who found it.** The first by an attack on [the exclusion](../clock-beside-a-dead-node.md), the second by reading while the first was mended.

**How it showed.** Under real servers, B's backup shows C as excluded. The exclusion ends, B and C give timestamps alone, C dies, B is put back, and the sources step back.
1. B had ended the exclusion with A, which was then drained. A fourth machine had never heard C return, so all active disks showed the exclusion.
2. A had excluded C again, alone, as it was shut down. The two periods did not overlap. But B heard A's newer proof and saved it beside its old exclusion, and then they did. `Now` went back by 8.5 s.

**The cause.** The rule relies on the third machine's disk, which nobody asks once it is retired. And the end of a period was simply the saved proof. The model had no step in which a doubted node hears a proof.

**The fix.** A doubted disk's exclusion counts only if that disk has closed every file that retired a third machine. Its period ends where it did at the start, until the node has joined.

**The tests** are `an_old_disk_forgets_no_time_once_…` and `an_old_disks_exclusion_is_not_prolonged_…` in `sim/tests/clocks/dead_node.rs`. `exclusion.pml` finds the second with `PROOFS_PROLONG`. It has no retired machine.

**What it costs.** Such a disk now waits, unless a peer [tells it of a later exclusion](clocks-stopped-beside-a-dropped-node.md), which needs format 27.
