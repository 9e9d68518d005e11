# The simulated operator passed over a replica that had only the founding entry

**How it showed.** In seed 15441363 a group of five never had a leader again. No answer was wrong. Two voters lost their disks, and a third, which had been cut off since before the first election, rebooted.

**The cause.** The wait is needed. With an old disk, the third could have lost a commit that only those three had. It is the first of the cases that [wait for an operator](../../docs/promises.md#when-an-operator-is-needed), its status names the two, and `release` ends it.
But the simulated operator took a disk with no committed entry for a lost one, and so said nothing to the only replica that was waiting.

**The fix** is to the simulator alone. Once faults have stopped, the operator also speaks to such a replica if its disk is good (`words_for` in `sim/src/run/operator.rs`). It still helps only a group with no fit majority, and no check is changed.

**The tests** are in `sim/tests/membership/operator.rs`: `the_runbook_helps_a_replica_that_has_only_the_founding_entry`, `a_release_ends_the_wait_of_a_replica_that_has_only_the_founding_entry`,
and for the wait itself `known_bug_a_reboot_beside_lost_disks_waits_for_an_operator`.
