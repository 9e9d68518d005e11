# A breach that only the followers had found did not stop the group

**How it showed.** A balance was too high in a leader's memory while it admitted an overdraft, and was then right again. Both followers recorded the overdraft as a *breach*, which must stop the group's transfers until an operator has looked.
The group went on confirming them, and `status` exited with 0.

**The cause.** Only the leader's own finding stopped it. Its wallets matched their digests again, so it found nothing and was not replaced.

**The fix.** Replicas send their breach along with their digests, and a leader takes over one that a majority of the voters report (`group/comparing.rs`).
One report is not enough, since that replica's log may be wrong, and damage must not spread. A leader does not take back the breach that it was last resumed from, since the command may reach the others later.

**What it costs.** The digests' message is a byte longer. The leader stops within 4 s and not at once, and with one of its two followers down not until that one is back.

**The tests** are `a_breach_that_only_the_followers_have_found_stops_the_leader_too` and `a_breach_in_one_replicas_log_stops_no_other`, in `sim/tests/digests.rs`.
The seconds that are left are `known_bug_a_leader_that_missed_a_breach_goes_on_until_the_next_digests`.
