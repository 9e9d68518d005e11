# A write-off that had worked was reported to have failed

**How it showed.** `a_write_off_on_a_retired_host_does_not_pass_over_its_successor` failed now and then. The survivor had taken over and led, but `release` and `status` said that the group had no leader.

**The cause.** The retired node was recovering when it was told of the write-off, so it skipped to a high term, as the survivor did. Chance made its term the higher. It was no member, so the survivor never heard of that term.
But the survey believed a leader only if no replica at all had a later term.

**The fix.** A later term counts against a leader only on a member of its group, or on a replica that knows who leads that term. It costs nothing.

**The test** is `the_term_of_a_removed_replica_deposes_nobody_unless_it_has_a_leader` in `crates/fleet/tests/survey.rs`.
