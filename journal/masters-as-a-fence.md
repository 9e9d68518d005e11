# The time masters fence written-off nodes

**The problem.** Four known bugs ended in a second ledger or a lost transfer, each with a test that failed:

1. Two voters of three are written off while only paused. They wake, and go on.
2. One of two voters is put back with its old file, beside a twin of the other, under stock servers.
3. Two old disks meet an earlier stand-in, after all masters have rebooted.
4. A volume is put back beside a dead node and released, under stock servers.

In each, every node that takes part agrees with the others. Only a third party can know better, and a node that serves already needs one: its masters.

## The options

| option | verdict |
|---|---|
| A configuration group: 4 or 6 voters that hold the file and grant leases. | Not built. Its quorum can be among the written-off machines just as the masters' can, and its lease trusts the same clocks. It would add a second consensus for the same two limits. |
| Each commit waits for a round of the masters. | The only rule that trusts no clock: `models/fence.pml` holds with `ASKS_FOR_EACH_TRANSFER` beside frozen counters. It puts the masters on every commit's path, and ends holdover, so a second without them would stop all payments. Not built, and so not measured. |
| A lease of 11 s from the masters, which the command outwaits. | It was our first plan. The wait saves no transfer: what a cut-off side confirms in its holdover is lost whether the new generation begins before or after. It would add 11 s to every recovery, and cut a holdover of 50 s to 11. |
| A node stops if any master names a newer *epoch*. | Every new token would stop a node that is slow to get the file. One wrong count would stop the cluster (`ONE_MASTER_IS_BELIEVED`). |
| Masters refuse the time to such a node. | As good, but a clock serves on in holdover after a pause, so it needs the rule for pauses too. And it ties durability to the format of time answers. |
| **Masters keep the epoch of the last write-off. A node that hears of one, or has been paused, stops until a majority clears it.** | Chosen. It costs one datagram a second to each master, and one comparison in each turn. |

The command tells the masters itself, since the named nodes' regions may have no node left (`ONLY_SURVIVORS_TELL`). Masters also save each disk's age now, which mends the third bug.
A node used to leave out the master on its own machine and wait for `liars + 1` others. It now asks all and waits for a majority, since two others of five could both have missed what its own had heard.

At first a node told its disk's age once a second. The story of the third bug then failed again as soon as nodes started faster: a voter was relieved 0.7 s after its snapshot. It is now told at each saving, five times a second.

**The cost.** A node that is paused for over 3 s while most of its masters are dead no longer serves in holdover, and its replicas do not vote, until they return.

**Wrong guesses.** Stopping the clock seemed enough. But Raft would go on without it, and commit what was under way at the pause, which a feed would then show. Stopping only the replicas leaves a sole voter, and the answers to resends.
The first model had a queue of answers for each master, and took 15 million states to find a planted fault. Keeping only the round in which a master was told gives the same late answers in 230,000.

## What is left, and why

In each row, every process that the old side can hear has the same disk and messages in both runs. So it acts alike in both, and to wait in the second is to wait in the first.

| the safe run | the run that loses a transfer | shown by |
|---|---|---|
| A and the masters that B and C cannot reach are dead. B and C must go on: they are a majority of both. | Those are alive, and B and C were written off. The masters that they reach were cut off with them, or have lost their disks. | `NOT_COVERED`, `known_bug_live_voters_that_are_written_off…` |
| A and the masters are dead for a few seconds, and B and C go on in holdover. | B and C are cut off from both, and were written off meanwhile. | `NEVER_AFTER_THE_COMMAND` |
| A is dead, and nothing else happens. | B and C were frozen with their counters for the whole write-off. They confirm until they next hear their masters. | `FROZEN_COUNTER` |
| B reboots beside a dead A, and is released. | B's volume was put back by less than 0.3 s, in which A and B confirmed a transfer that C missed. Or each master that had heard more is dead, or was on that volume. | `models/volume.pml`, `known_bug_a_release_of_a_volume…` |
| A power cut on the day of a backup. | The nodes of bug 2 or 3 were put back to that day, and so was a majority of their masters, or those were off ever since. | `known_bug_written_off_voters_form…`, `known_bug_a_former_cluster…` |

With three machines that each have a master, two written-off machines are the first row. Nothing can fence a live majority.
