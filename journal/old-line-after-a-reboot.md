# A follower that had rebooted told too low an old line

**How it showed.** The sources stepped back by 5 s, and a follower rebooted. Within 500 s its leader was put back by 3 s and heard no master, and the sources [stepped back by those 3 s](second-entry-after-a-step.md).
The follower took the leader's second entry in the place of a confirmed transfer.

**The cause.** A node's old line is the highest that it has left. The follower's was from the second step, and the leader's from the first. So the leader's was the higher even after the restore, and neither saw anything amiss.

**The fix.** A lane remembers the highest line of a peer against which its referees have borne it out, or it has recovered. When it has an old line of its own, it goes by the higher of the two. No model has this rule.

**What it costs.** Nothing that we have seen.

**What is left.** That line is not in the mark. If the follower's process also restarts, and does not hear the leader again before the restore, it still takes the entry.
It cannot just hold the frames of a peer whose line is higher, since that peer holds its frames too, and each would wait for the other.

**The tests** are `nor_if_the_follower_has_rebooted_since_an_earlier_step` and `known_bug_a_follower_that_has_rebooted_and_then_restarted_takes_a_second_entry` in `crates/sim/tests/membership/second_entries.rs`.
The simulator gave a restored process a new clock if the sources had stepped before its snapshot, which hid these runs. It no longer does in stories, but still does in seeds.
