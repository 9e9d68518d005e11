# After a restart beside a dead node, elections waited for timers

**How it showed.** [That restart](restart-backlog.md), at 30,000 transfers a second across regions, missed its limit in 7 runs of 17 on a busy host.

**The cause.** Of the 2.18 s, the restarted node needs about 0.4 to connect, tell the time and rejoin, and an election with its first entry takes 0.2. Up to 0.9 more went to timers, while the backlog grew:
- The restarted replica had the longer log, having led. It waited 0.9 s for a leader to show, although the survivor was asking it for pre-votes.
- The survivor asked for those only every 300 to 600 ms, and a recovering replica ignores them.
- A leader that had just stepped down for want of a majority waited 400 ms.

**The fix**, in `crates/engine/src/replica/elections.rs`. A replica that has heard no leader since its start stands at once, if the first pre-vote that it hears is for a shorter log.
For 1.5 s after the first poll of a restarted replica, one that lacks pre-votes asks at every tick, and so does a leader that has stepped down.

In 12 simulated runs with 36 groups, the longest wait beyond the time that the process was down fell from 1.37–1.52 s to 1.00–1.05 s. With all work taking 2.5 times as long it is up to 1.16 s.
The client and admission are unchanged: in the simulator the backlog is gone about 0.3 s after the last election.

**What it costs.** Up to 30 more requests for pre-votes to each voter, for each group without a leader and each start.

**The tests** are `under_a_light_load_that_restart_leaves_a_second_to_spare` and `a_restarted_follower_with_the_longer_log_stands_at_once`, in `crates/sim/tests/long_waits.rs`.
