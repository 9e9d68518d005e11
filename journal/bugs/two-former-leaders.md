# Two former leaders left a write-off to each other

**How it showed.** In seed 1041 one voter of five was gone, and two former leaders were recovering. Both refused the write-off, again and again, so the group never had a leader. Nothing was lost.

**The cause.** Each had an [overtaken tail](forgotten-tail.md), and refused because the other voters were a majority that could elect a leader without it. Each counted the other in that majority.

**The fix** was first to count those that lacked the tail more carefully. No replica waits with a tail any longer, since [it can compare it with a checkpoint](checkpoint-within-a-tail.md).

**The cost.** None.

**The test** is `two_former_leaders_do_not_leave_a_write_off_to_each_other` in `sim/tests/membership/second_entries.rs`.
