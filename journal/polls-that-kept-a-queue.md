# Starved nodes kept their own queue full, and never joined

**How it showed.** Six simulated nodes with six groups, 250 ms apart each way, could each move only 50 kB/s. Idle, they need a third of that. After a restart of all, no clock joined and no group had a leader until the starvation ended.

**The cause.** A recovering replica polled its peers in every tick, and a lane asked all nodes for their readings every 150 ms, however late the answers were. On such links an answer is many polls away.
Together they were more than a node could move, so the queue only grew, and no answer was recent enough to count.

**The fix.** Once a lane's usual lag is over a second, it waits for the excess before it repeats a poll or such a question, and at most 600 ms (`Lags::backoff`). No answer counts for more than it did.

**The cost.** While most peers are that late, each round of a recovery takes up to 600 ms longer. Otherwise nothing changes.

**What is left.** With 18 groups on two lanes the same nodes need 42 kB/s when idle. They now join at 67 kB/s, where 100 was too little, but not at 50.
That is still the same bug, since such links carry the running cluster. Each replica without a leader polls at least every 700 ms, because an older answer would not count, and asks for pre-votes.
Those and their answers fill the links. To poll more rarely would need answers that count for longer, which was not tried.
`known_bug_starved_nodes_with_many_groups_stay_down_after_a_restart_of_all` shows it.

**The test** is `starved_nodes_far_apart_join_after_a_restart_of_all` in `sim/tests/clocks/slow_links.rs`. At 50 kB/s it needs the polls to back off, and at 33 the questions too.
