# A damaged copy was erased while only one other had its last entries

**Who found it.** The simulator: seeds 94036343, 94133839 and 771009873, traced with 0.3.0.

**How it showed.** A damaged voter is written off while it is up, and a learner installs its log. The damaged one drops its log at that learner's first report, before any other voter has the last entries.

**The cause.** It took its removal for a commit of a majority. A write-off commits its first entry alone.

**The fix.** A damaged replica that a new generation has left behind stays until most of the new voters report that generation.

**The test** is `a_damaged_replica_that_is_written_off_stays_until_most_voters_have_the_installed_log`. **The cost** is that its repair begins after the first election, which it needed anyway.

## Seed 771008563 was the checker's fault
An install committed a pending drop, and was lost in a crash. The checker had dated the drop by the install's own entry, so at the second install it forgot the drop, and objected when the dropped replica was rightly erased.
It now keeps a removal that the installed log still has. `a_replica_that_was_dropped_by_a_log_that_is_installed_twice_may_be_erased` failed with the same message.
