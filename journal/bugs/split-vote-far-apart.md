# Far-apart voters on slow disks split their vote

No answer was wrong, and in every run the group got a leader in the end.

**How it shows.** In 500 simulated runs with one group, syncs of up to 2 s and one or two faults, the group had no leader for up to 17 s at 250 ms each way between regions, 31 s at 400 ms and 35 s at 600 ms.

**The cause.** A voter that has given its pre-vote may stand itself a moment later, and on such links each has the other's pre-vote before it hears of a rival. Both vote for themselves.
A candidate then waits for several times the lag, and each further round takes two syncs and two round trips. After the last the leader needs its first commits.

**What was tried.** A replica that gives way to a rival waited for twice its lag before it stood again. Some groups then had no leader for the whole minute.
With that wait only for a rival that hears us, the mean fell by under a tenth and the longest was still 29 s. Neither was kept.

**What worked.** Waiting longer was the wrong idea. B gave way to A, stood again within the round trip, and then counted A's answer to its first request.
So the one that goes first now withholds its pre-vote, if the rival's is all that it lacks, and asks again at once. With five voters it must lack no other, or a voter that reaches only the rival would block it for good.

That alone left the story at 20.7 s in all 8 seeds. The restarted node won, could not tell the time yet, and handed over, which is a second election. So a node that is fit to serve goes before a preferred one.

**A second weakness** showed in [rounds](../rounds.md). A candidate's time ran from its request for pre-votes, so one that got them late stood again before its votes could come. It now has 300 ms from its candidacy.

**The test** is `far_apart_voters_on_slow_disks_do_not_split_their_vote` in `sim/tests/disks/slow_disks.rs`.

## What an attack found
Nothing, by reading. Two rivals could withhold their pre-votes from each other only if each thought that it goes first. A rival's fitness comes in the frame of its request, and files that differ show in the next report.
