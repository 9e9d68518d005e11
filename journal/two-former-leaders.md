# Two former leaders left a write-off to each other

**How it showed.** In seed 1041 one voter of five was gone, and two former leaders were recovering. Both refused the write-off, again and again, so the group never had a leader. Nothing was lost.

**The cause.** Each had an [overtaken tail](forgotten-tail.md), and refused because the other voters were a majority that could elect a leader without it. Each counted the other in that majority.

**The fix.** It refuses only if, besides, those that lack its tail would be a majority with it (`give_up_tail` in `engine/src/replica/tail.rs`). That is the rule by which it forgets the tail without an operator.
Of several that wait, the one with the shortest log is then held up only by voters that are not waiting, and those can elect a leader with the one that is ahead.

**The cost.** None. No model has write-offs beside a tail, and nobody but its author has attacked this rule.

**The test** is `two_former_leaders_do_not_leave_a_write_off_to_each_other` in `sim/tests/membership/second_entries.rs`.
