# Four and six voters

**Problem.** Two quorums of three or five voters can share a single replica. If that one has forgotten, nobody in the second quorum knows of the commit. Three listed bugs came from that:

- a start had to hear every other voter, so a power cut that killed one machine waited for an operator;
- the operator's `release` was a statement that could be false;
- a machine whose memory was put back with no signal lost transfers.

[An earlier entry](everyday-failures.md) turned down a fourth voter, as bearing no more crashes than three. That is true of crashes, and false of old disks.

## The rule

Any two quorums share two replicas. With F nodes down and one disk old, that takes 2F + 2 voters. A start then needs the reports of a quorum, itself included.

| question | options | chosen, and why |
|---|---|---|
| The quorum during a move | A majority of the five or seven. One more than that. Or remove first, and promote after. | One more. With a majority the model loses a commit in 26,864 states. To remove first leaves three voters that must all answer, during a move that was planned. |
| Dropping a silent voter | As with three. Never. Only when its stand-in has caught up. | The last. Three voters with a quorum of three bear no more than four of which one is dead, and the dropped one could not help on its return. With a quorum of two the model loses a commit in 1,066 states. |
| What the search may miss | Nothing, as before. A minority. A quorum less two. | A quorum less two, so one node of four and two of six. With nothing, a power cut during a move would still need an operator. A minority loses a commit. |
| An empty disk | It counts as silent. It counts as the one old disk. | The first such replica is the old disk, and any further one is silent. Otherwise an empty disk beside a dead node would stop the group, or two empty disks would make a quorum with a laggard. |
| The target | The best log that was heard. The lowest that any quorum gives. | The best at first, and the lowest after 2 s with no leader. The best one lets two old disks lose nothing when all are up. But it can be the log of a voter that has since died, and then nobody could be elected. |
| Where the wanted number is kept | In the log's members. In the cluster file. | The file, through `Quorums::of`, since it cannot change yet. Each replica takes it in one place, and nothing infers it from the count of voters. To change `replicas`, log it with the members. |

The decision is one pure function, `verdict::judge`, and a unit test tries every way for the voters to hold a commit.

## What the models found

- **A drop must not count the dropped voter.** I took the overlap of two to make that rule needless. But a stand-in that acknowledges its own drop is then free to come back on an old disk, beside the one old disk that is allowed (`THE_DROPPED_COUNTS`). The rule now covers every removal that leaves the quorum as large as it was.
- **Half of the voters saying that they have rejoined does not always excuse the search.** One of them may be a restored memory, and the start itself a replaced node (`ANY_VOTERS_EXCUSE_THE_SEARCH`).
- **With one old disk, no planted fault of recovery was caught,** not even a vote in the same term. The overlap hides them. They show with two old disks in turn, where the first counts as good again after a recovery that was too hasty.
- **The early commit needs no voiding on a peer's start.** I had planned it, and the planted fault was not caught. A follower speaks only after the leader, and a word counts only with a crash vector as new as the receiver's. Each of those two is needed.

## The early commit

| option | crossings before the payer's region knows | |
|---|---|---|
| None | 4 | A transfer between regions takes two round trips. |
| Every follower tells every other | 2 | 20 more messages for each entry, and 16 of them cross regions. Not built. |
| The leader speaks for its neighbour, and the far pair tell each other | 2 | Built. It adds one exchange inside each region. |

Five voters could use it too. They were left as they are.

## What they cost, and the default

Real processes ran `peak` at 10,000/s over 100,000 wallets, with one lane a node, three times each in turn. No request was missed, and no answer was wrong. These are ranges for each transfer, over all nodes.

| nodes, regions | replicas | bytes to peers | bytes of log | syncs | µs of CPU |
|---|---|---|---|---|---|
| 4, 1 | 3 | 474 to 527 | 285 to 296 | 0.08 to 0.11 | 150 to 153 |
| 4, 1 | 4 | 620 to 650 | 381 to 388 | 0.08 to 0.10 | 150 to 157 |
| 6, 3 | 3 | 581 to 615 | 270 to 274 | 0.14 to 0.15 | 244 to 267 |
| 6, 3 | 4 | 747 to 793 | 360 to 364 | 0.13 to 0.14 | 254 to 261 |
| 6, 3 | 6 | 1,261 to 1,313 | 556 to 563 | 0.10 to 0.15 | 235 to 270 |

That was a debug build on four cores of a crowded machine, so its CPU says little. The simulator prices the work (`sim --load peak --lanes 2 --replicas N`, one seed, regions 60 ms apart, before the masters had ceilings):

| nodes, regions | rate | replicas | cores | transfers, p50 / p99 ms | reads, p99 ms |
|---|---|---|---|---|---|
| 4, 1 | 10,000 | 3, 4 | 4.2, 4.4 | 6.5 / 7.7, 6.7 / 7.8 | 7.5, 7.7 |
| 4, 1 | 120,000 | 3, 4 | 4.3, 4.7 | 7.9 / 9.8, 7.5 / 9.8 | 9.5, 9.5 |
| 4, 1 | 400,000 | 3, 4 | 8.5, 9.4 | 9.9 / 15.9, 9.7 / 15.8 | 15.6, 15.8 |
| 6, 3 | 10,000 | 3, 4, 6 | 6.5, 6.8, 7.4 | 64.0 / 66.2, 64.4 / 66.6, 65.1 / 67.2 | 95, 122, 123 |
| 6, 3 | 120,000 | 3, 4, 6 | 7.4, 8.0, 9.1 | 96.9 / 100, 96.6 / 100, 97.4 / 101 | 174, 154, 156 |

Across regions the transfers are those between two regions. The reads' p99 there differs both ways, and I did not find out why.

**`init` takes four for four or more machines in one region.** That costs a third more memory, disk and traffic, up to a tenth more CPU, and no latency. It ends a way to lose transfers, and the commonest wait for an operator.
**Across regions it keeps three.** Four would stop with the loss of a region, which three survive. Six double the memory, the disk and the traffic between regions, so that is left to the operator, and `init` says what three give up. `up` keeps three, since its machines are one.

## The stress test's failures
Five of its cases were run again on real processes, at 200 transfers a second, and none needed an operator. With six replicas in three regions: a power cut that kills a node (50 requests missed, in a pause of 10 s), a reboot beside a lost region, and two restarts beside a dead node. With four in one region: the first and the last.

## What is left

- **The time needs four masters in every region** to restart beside a dead one. With two or three, one dead machine stops all regions after a power cut, although every group has a leader.
- **A restored leader can split its followers.** If no nonce stops it, it gives a second entry to the follower that missed the first. With the fourth voter dead, either entry may have had a quorum, and the group waits for that voter. Nothing is lost, and a write-off says that it may lose transfers. The leader could settle it by saving what it knew to be committed as it exits, but followers would then have to give up an entry on its word.
- **A power cut that kills two of six machines waits,** because the census misses under a third of them. To let it miss two, a move would have to wait for five of the six, and two dead machines could never be replaced.
- **Three written-off voters of four no longer have to hear the survivor.** They see what a power cut that killed it would show. Only the masters' memory stops them.
- **Six voters bear one old disk that goes unnoticed, where five bear two.** That is the price of doing without two reports. [Those that are noticed](bugs/two-old-disks-of-six.md) cost a wait.

## A byte too many

A report first had one more flag, for a replica that is refilling. That byte retold `starved_nodes_far_apart_join_after_a_restart_of_all`, whose links carry 33 kB/s, and its last look fell while an entry was on its way.
The flag and that for damage exclude each other, so they now share one byte, and the test is unchanged.

## Tests that were changed

| test | change |
|---|---|
| The simulator's check that a term and an index name one entry | In an even group a restored leader's second entry may reach a minority. There the check is that all replicas apply the same one. Odd groups are judged as before. |
| The simulator's check of erasures | In an even group a damaged replica may be erased once half of the voters have all that it had. |
| The seeds' alarms | A fork, or the refill of a follower that took a second entry, is no alarm in a seed that restores a machine with no signal. Only even groups get those. |

## A false alarm

One seed in 2,500 tripped `messages_refused`. A damaged voter of four was erased and started anew by two followers, while its starved leader was out of reach. That leader's heartbeats still named
entries which the erased copy had acknowledged, and were called impossible. They were dropped, which is right. A replica that is refilling now drops them with no alarm.
