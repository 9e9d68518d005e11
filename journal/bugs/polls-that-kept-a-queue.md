# Starved nodes kept their own queue full, and never joined

**How it showed.** Six simulated nodes with six groups, 250 ms apart each way, could each move only 50 kB/s. Idle, they need a third of that. After a restart of all, no clock joined and no group had a leader until the starvation ended.

**The cause.** A recovering replica polled its peers in every tick, and a lane asked all nodes for their readings every 150 ms, however late the answers were. On such links an answer is many polls away.
Together they were more than a node could move, so the queue only grew, and no answer was recent enough to count.

**The fix.** Once a lane's usual lag is over a second, it waits for the excess before it repeats a poll or such a question, and at most 600 ms (`Lags::backoff`). No answer counts for more than it did.

**The cost.** While most peers are that late, each round of a recovery takes up to 600 ms longer. Otherwise nothing changes.

**More groups.** With 18 groups on two lanes the same nodes need 42 kB/s when idle, and did not join at 50. The queues were 8 s long, and over half of the polls went to spares.

| change, each on top of the last | 120 s after the restart |
|---|---|
| None | No leader |
| A replica asks no spare while all voters have rejoined, and pre-votes back off too | Leaders after 75 s, but no clock has joined |
| The wait is three times the excess, and so up to 2.3 s | Clocks join after 56 s, as long as a first start takes on such links. But `Now` is answered only after 78 to 88 s, and in one seed of five never. |
| Heartbeats back off too, by at most 200 ms | `Now` is answered from 58 to 62 s on, in 10 seeds of 10. |

We first judged by the clocks, saw no gain from the heartbeats, and left them out. The next change of timing failed the test.

The cap of 600 ms was there so that an answer would still count when the next came. No recovery needs that any longer.

**The test** is `starved_nodes_far_apart_join_after_a_restart_of_all` in `sim/tests/clocks/slow_links.rs`. At 50 kB/s it needs the polls to back off, and at 33 the questions too.
