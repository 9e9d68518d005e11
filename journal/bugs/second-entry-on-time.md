# A leader whose counter was set forward sent its second entry on time

A leader's machine that is put back to a snapshot of its memory logs a [second entry for one place](two-futures-of-a-term.md). Its peers hold its frames, since they seem late. They do not if the host [sets the counter forward](counter-set-forward.md) to the present.

**How it showed.** Under stock NTP servers, such a leader asked its peers whether they remembered an undone time. One did, but before it had answered, another had taken the second entry in the place of a confirmed transfer.

**The cause.** While it waited, the lane took nothing from other replicas, but it still spoke to them.

**The fix.** Until its peers have answered, a lane sends nothing that they would hold in a late frame.

**The cost.** Under stock servers, the answers, Prepares and results of a node that has just been paused or restarted are lost for that round trip, or for 250 ms to a second if peers are down. They are asked for again.

**What is left.** If [no machine that it can ask remembers](counter-set-forward.md#what-cannot-be-told), the run is the same as one with a pause, and the follower takes the entry.

**The tests** are `a_leader_whose_counter_was_set_forward_sends_no_entry_until_its_peers_have_answered` and `known_bug_a_follower_takes_the_second_entry_of_a_restore_that_no_machine_remembers` in `sim/tests/membership/second_entries.rs`.
