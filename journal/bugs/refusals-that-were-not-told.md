# Two refusals were not told

**Who found it.** A tester found the first, and an outside check of 0.5.0 the second.

**How it showed.** With an address as `--cluster`, a command that was denied or met an outage printed nothing under `--json`, and ignored `--timeout`. On full disks, opening several names ended `unknown`.

**The cause.** Fetching the cluster file had its own wait and its own errors. An opening of names gave up at its first refusal, when other groups had yet to answer.

**The fix.** The fetch takes the command's timeout, and its failure is printed like any other. An opening waits for all groups, and is refused as `DISK_FULL` if it has opened nothing.

**The tests.** `a_command_that_cannot_get_the_cluster_from_an_address_prints_its_outcome`, and the first test of `full_disk.rs`.

**The cost.** None.
