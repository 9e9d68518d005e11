# A second write-off loses a tail that the first dropped

**How it shows.** Of three replicas, a former leader recovers with an [overtaken tail](forgotten-tail.md) that holds a confirmed transfer. The voter that missed it is written off, so the leader drops the tail.
The other voter loses its disk before the leader has fetched the transfer again, and is written off too. The leader takes over without the transfer, although its disk is good and still has it.

**The cause.** The tail is dropped in memory, and nothing brings it back when the last peer that overtook it is gone. It cannot be kept at the first write-off, since it may be a restored leader's.

**It is open.** It takes the loss of two disks of three, the second between the first write-off and the leader's catching up. To restart the survivor before the second write-off brings the tail back
(`a_restart_brings_back_a_tail_that_a_write_off_dropped`). The replica could read it from its disk again by itself. That has not been tried.

**The test** is `known_bug_a_second_write_off_loses_a_tail_that_the_first_dropped`, in `sim/tests/membership/second_entries.rs`.
