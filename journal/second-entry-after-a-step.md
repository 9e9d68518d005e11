# An equal step back let a restored leader's entry pass

A leader's machine that is put back to a snapshot of its memory logs a [second entry for one place](two-futures-of-a-term.md). Its peers hold its frames, since they seem late.

**How it showed.** The time sources stepped back by as much as the leader had lost. A follower took the second entry, in the place of a confirmed transfer that it had missed.

**The cause.** To a follower that had taken the step, the frames were on time. To one that had not, they were late, but they said that the leader's masters had borne out its clock, which was true.

**The fix.** For some minutes after a step back, a node's frames also tell the time on the *old line*. Now it holds a frame that is late on that line too, until the sender names one of those frames.
A lane that is behind the old line names none until other machines' counters have borne it out, or it has recovered. And a lane bears out nothing to a peer whose last frame came from its future.

**The cost.** A node that has rebooted since a step back is heard only once its referees have answered, or after a second. A node whose clock is ahead by over 100 ms gets no answers until it is corrected. Its replicas were already cut off one way.

**What is left.** Under stock servers, a follower that has missed the step and cannot reach the leader still takes the entry. It reads what it would behind a slow link, and the leader hears nothing amiss.
It could refuse a frame that does not answer one of its own. But on a link that is slow both ways, each end names only what it has ceased to hold, so both would wait for ever. That takes a second echo in the header, which was not tried.

**The tests** are `a_step_back_by_as_much_lets_no_second_entry_pass`, `nor_if_the_follower_has_missed_the_step` and `known_bug_a_follower_that_is_unheard_and_has_missed_an_equal_step_takes_the_second_entry` in `sim/tests/membership/second_entries.rs`.
