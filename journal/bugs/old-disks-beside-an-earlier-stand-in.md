# Two old disks and an earlier stand-in formed a second group

**Who found it.** A review of the simulator's checks, in a scripted story. It was not run on real processes.

**How it showed.** S stands in for C, and A and B are backed up. C returns, S misses its own removal, and later T stands in for B. A and B are put back, and meet S out of reach of C and T.
The three served as the group, and spent the same money again. B was only dropped, so its disk still counts, and that is one more than the promises allow.

**The cause.** All three took C for dropped, and the census did without two of seven machines, since the cluster file had not changed. Yet the masters had told A and B that their disks were old.

**The fix.** A start that takes a census, and whose masters or host say that its disk is old, must hear every node that the group is wanted on. `models/dropping.pml` holds with `OLD_DISKS_ARE_KNOWN`, although it frees a dropped node's disk.

**The cost.** If most voters are put back beside a dead and dropped node, they wait for it or for its write-off. One old disk still recovers from the others, once those have rejoined.

**The test** is `a_voter_and_a_relieved_one_that_are_put_back_do_not_pay_twice` in `sim/tests/membership/missed_moves.rs`.

**What was left.** Masters forgot a disk's age when they rebooted. [They now save it](../masters-as-a-fence.md), and `rebooted_masters_let_no_voter_and_relieved_one_pay_twice` shows that.
