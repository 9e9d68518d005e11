# Far-apart voters on slow disks split their vote

This is not mended. No answer is wrong, and in every run the group got a leader in the end.

**How it shows.** In 500 simulated runs with one group, syncs of up to 2 s and one or two faults, the group had no leader for up to 17 s at 250 ms each way between regions, 31 s at 400 ms and 35 s at 600 ms.

**The cause.** A voter that has given its pre-vote may stand itself a moment later, and on such links each has the other's pre-vote before it hears of a rival. Both vote for themselves.
A candidate then waits for several times the lag, and each further round takes two syncs and two round trips. After the last the leader needs its first commits.

**What was tried.** A replica that gives way to a rival waited for twice its lag before it stood again. Some groups then had no leader for the whole minute.
With that wait only for a rival that hears us, the mean fell by under a tenth and the longest was still 29 s. Neither was kept.

**The test** is `known_bug_far_apart_voters_on_slow_disks_split_their_vote` in `crates/sim/tests/slow_disks.rs`.
