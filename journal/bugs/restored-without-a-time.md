# A machine that had never told the time missed its restore

**How it showed.** A snapshot of a machine's memory was taken after a reboot, before its masters had answered. It went on to confirm a transfer with a node that then went down, and was put back. It voted with its old log, and the transfer was lost.

**The cause.** A [restore](snapshot-then-restart.md) is caught by comparing a reading of the counter and the time with an earlier one. The snapshot had none, and without a time the machine could not see that frames came from its future either.

**The fix.** No replica ends its recovery until its lane has a time. A restart reckons one from the moment in its mark. After a reboot the first reading begins a new era, since it may be the first after a restore, and so the replicas ask their peers again.

**The cost.** After a reboot, a node that hears no master does not vote until it does.

**The test** is `a_machine_that_had_never_told_the_time_does_not_miss_its_restore` in `sim/tests/membership/second_futures.rs`.
