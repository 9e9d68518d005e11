# An equal step back let a restored leader's entry pass

A leader's machine that is put back to a snapshot of its memory logs a [second entry for one place](two-futures-of-a-term.md). Its peers hold its frames, since they seem late.

**How it showed.** The time sources stepped back by as much as the leader had lost. A follower took the second entry, in the place of a confirmed transfer that it had missed.

**The cause.** To a follower that had taken the step, the frames were on time. To one that had not, they were late, but they said that the leader's masters had borne out its clock, which was true.

**The fix.** For some minutes after a step back, a node's frames also tell the time on the *old line*. Now it holds a frame that is late on that line too, until the sender names one of those frames, or [shows as large a step](step-back-on-slow-links.md).
A lane that is behind the old line names none until other machines' counters have borne it out, or it has recovered. And a lane bears out nothing to a peer whose last frame came from its future.

**The cost.** A node that has rebooted since a step back is heard only once its referees have answered, or after a second. A node whose clock is ahead by over 100 ms gets no answers until it is corrected. Its replicas were already cut off one way.

**Under stock servers** a follower that had missed the step, and could not reach the leader, still took the entry. It read what it would behind a slow link, and the leader heard nothing amiss.
So there a lane bears out a frame only once it has had one from that peer which left later, and was not from its future. A restored leader gets none. That rule is the sender's, so it holds whatever masters the follower has.
A receiver under stock servers also waits until its own masters have answered a later question and the peer has repeated its word. By then it has usually taken any such step, and knows the old line.
That alone failed if its servers took the step later than the leader's.
For a while frames under 200 ms late were spared the receiver's rule. A follower then took the second entry after a restore of 160 ms, since its own frames took 80 ms and so were not from the leader's future.

Neither needs more in the header. On a link that is over 100 ms slow each hop costs about a round trip more, and the link carries nothing while it is cut the other way, or while the sender's masters are silent.
With 110 ms one way between three simulated regions, a transfer between groups took 1.8 to 2.1 s, against 1.1 s under Meridian's own masters. No model has these rules.

Three more ways round were found later: [a delay](old-line-behind-a-delay.md), [a jump back](check-before-a-jump-back.md), and [a reboot](old-line-after-a-reboot.md).

**What is left,** by argument and with no test. In one run the link to the follower is slow by 3 s. In the other the link back is, and the leader is put back by 3 s as its servers step back by 3 s.
Until the follower's servers take that step, both read the same bytes in both runs. Only to take nothing over a slow link would help.

**The tests** are `a_step_back_by_as_much_lets_no_second_entry_pass`, `nor_if_the_follower_has_missed_the_step`, `nor_if_that_follower_is_unheard_too`, `nor_if_the_followers_servers_take_the_step_later`, `nor_if_very_little_was_undone` and `under_stock_servers_slow_links_still_carry_transfers` in `sim/tests/membership/second_entries.rs`.
