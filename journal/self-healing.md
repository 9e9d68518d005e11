# Self-healing: stand-ins that the cluster file already names

**The problem.** When a node was gone for good, its groups ran on two replicas until an operator noticed and ran `meridian replace`. One more fault stopped them.
Among 600 machines that is a daily page. The replicas should be remade unaided.

Copying a replica is an ordinary move. The danger is elsewhere. Rule 4's search, a write-off and a front's search for a leader all take the cluster file to name every node where a group can be,
and [the reviews](reviews-of-replication.md) lost confirmed money again and again where a group was somewhere that a replica did not look. So we chose the design with the shortest argument that it is never anywhere else.

## The design

- For each group, replaying the file gives a few *spares* in each of its regions: two for three replicas. They start from a place that is hashed from the group, so a dead node's groups scatter.
  A spare stays one until it is retired or wanted, and is remembered for ever after. The file itself does not change.
- A leader whose voter has been silent for `heal_after_s` moves that replica to a spare, by the steps of any move. The log marks the new member as a *stand-in*.
- The file still wants the silent node, so the leader adds it again at once, as a learner that does not answer. When it returns, or the file wants another in its place, that one is promoted
  and the stand-in is the voter too many. The way home needed no new rule.
- Stand-ins are a minority of the voters.

The argument has three parts.

1. *Every change is still one voter more and then one less.* So what was shown of moves holds, and a wrong guess about a silence costs only a copy. No timer is needed for safety.
2. *A write-off asks every node that may hold a copy,* since it asks the spares and former spares too. All other voters' files must list a spare before it is added, and again before it is promoted.
3. *A start need not ask the spares.* Most voters are always on nodes that the file has wanted, and only a minority has bad disks, so one of those nodes tells of the group.

## What else was weighed

| option | what became of it |
|---|---|
| A node writes a new epoch that retires the dead one | Not built. Replication would need no new argument, and any number of nodes could be healed. But the file has no consensus: one node decides a race between writers, and healing runs just when nodes are cut off from each other. Two sides would write two epochs with one number, and parted files need an operator. A retirement is also for ever, so a node that was away for six minutes could never come back. |
| Keep the file in a Raft group | Not built. It mends the race, but makes a group that everything depends on, and that must itself be found, healed and written off. |
| Any node of the region may stand in | Not built. A write-off would have to hear from, or name, 200 nodes. |
| A fourth voter, with the dead one left in | Three of four is no more tolerant than two of three with one dead. |
| A learner only | It keeps a third copy, but the next fault still stops the group. |
| Any number of stand-ins | A start would then have to ask the spares, and wait for the dead nodes too. So a group with two stand-ins could not restart without an operator, which is when it would be needed. `stand_in.pml` has it as `ANY_NUMBER_STAND_IN`. |

## Wrong guesses

- **"Every membership shares a majority with the wanted nodes, so replaced replicas can never outnumber them."** They can. S stands in for C, and goes when C returns. Later another stands in for A.
  A, B and S on backups of the first time agree with each other, and two of them are wanted, so they ask nobody else. They cannot be told from a healed group that has restarted while C is still dead, which must serve.
  So to be healed is not to be whole. A wanted node that comes back on an old disk counts against the limit, as it always did, and a removed stand-in counts until the group is whole. `HEALED_IS_WHOLE` is that guess.
  A node that stays away, or returns on its own disk, costs nothing.
- **"The file tells which voters are stand-ins."** A spare may be a node that was once wanted, and the file may change in the middle. With A, B, a dead stand-in and its successor as voters, a drain of A made A the one to go,
  which left two stand-ins of three. So the log marks them, and with one too many, one of them goes first. That is `ANY_VOTER_GOES_FIRST`.
- The first model lost a commit with a stand-in that slept through its removal, and whose node the file later wanted. That is the [old exception](write-offs.md#the-three-exceptions-for-replaced-replicas)
  for a replaced replica that is wanted again, which the model had left out.
- **"Asking the spares is free."** Replicas with no leader ask them, so that a write-off can follow. When one region of 60 nodes was cut off, that opened 281 connections, where `bounded_recovery.rs` allows 120.
  Those polls and their greetings now go by the relays.

## When it acts

| question | the answer, and why |
|---|---|
| Who keeps the time? | Nobody. Voters send each other digests every 2 s, so each lane knows when it last heard the node. A change of leader does not begin the wait again. A restart of the leader does. |
| What is silence? | No frame that [names a new one of ours](bugs/deaf-voter.md). A node with a hung disk or no clock is not healed: it has alerts of its own. |
| Is it only this node? | The leader pings the region, and takes no spare there if over a third of it, rounded up, is silent. |
| Is there room? | The spare says. Its lane must have its share of memory for the wallets, and of free disk for twice the book, since a full disk stops a node. |
| How fast? | A lane takes one stand-in at a time, and at most one a second. A node sends at most 128 MiB a second of copies, as before. |
| Who leads? | A stand-in takes the missing node's place in line, so with three regions the lead comes home to it. |

## A lost region
A stress test of 0.4.0 took a region away and then one more node: a third of the shards stopped, until an operator drained the region.
The plan was to move the replicas by the cluster file. That fails in `census.pml`, since no group may act on a file that a third of the machines lack, and nobody is there to make an epoch.
But the file already lists spares in each of a group's regions, and neither `stand_in.pml` nor a start's search knows of regions. So a stand-in in another region needs no new rule, and no new file.
The leader takes one once the lost node's region has been found unwell for five rounds of pings, in the region that has the fewest of its voters. A region of one silent node now counts as unwell.

Five replicas lose two with a region, and drop only one. The other then blocked every stand-in, since all voters had to be well. A group of five now gives that voter up, as an even group does, and drops it once a stand-in has made room. No quorum is smaller.
Until it is healed, one reboot still stops it, so `init` steers to six.

The cost is that two of three voters are then in one region, so a commit may be nowhere else. Without healing, every commit was in both regions that were left, and any one fault stopped the group. A `drain` of the region has the same cost.
The tests are `a_lost_region_is_healed…` and `a_healed_region_that_returns_on_old_disks…`.

## The price

- **A second dead node of a group of three is not healed** until the first is back or replaced. `MeridianCannotHeal` asks for `replace`.
- A write-off must hear from the spares, or name them: two more nodes in one region, and six in three.
- A healed group whose replicas all reboot gives the missing node 5 s to answer.
- A stand-in stays on a node that is being drained, until the missing node is back or replaced. `drain` waits for that anyway.
- A damaged replica of a healed group is repaired, but its old files and their alert stay until the group is whole.
- Leaders limit new wallets by the memory of the wanted nodes, and do not count stand-ins. A node that dies also lowers what the rest can hold.

## How it was checked

The models came first, and [models/README.md](../models/README.md) has their sizes. `rejoin.pml` has a stand-in with an old disk and with a write-off. `search.pml` lets the group go back and forth during a write-off.
`stand_in.pml` has long runs of changes under a changing file, with no logs.

Two seeds in three heal after 1 or 2.5 s, so ordinary outages bring on stand-ins. One in six also runs a cluster with nodes to spare, whose nodes and stand-ins go missing under the faults of the membership seeds,
and come back on any disk or are replaced. After every change of members the simulator checks that a write-off would ask each, and that most voters are where a start looks. `membership/healing.rs` has the stories.

At first the seeds could not fail for want of the new rules: 600 passed with `--without few-stand-ins`, and with `--without ask-spares`. Their faults came too thick for a group to heal, and seldom struck one that had.
Now an absence is often followed by a lull, and then by a second death, an old disk, or a lost majority while the stand-in is away. Of seeds 0 to 899, 7 fail without the first rule and 3 without the second.

`chaos` heals after 2 s, and has a trouble that keeps a node away until its groups are healed. Two runs of 200 s, on five nodes and on six in three regions, drew it 7 times in all, missed nothing and broke no promise.

On 9 cores of a shared VM, five nodes took 120,000 transfers a second on 2 million wallets, and one was killed for good:
`scripts/bench.sh gone --rate 120000 --wallets 2000000 --seconds 30 -- --nodes 5 --heal-after-s 5`. In two runs its 18 groups were healed 12.5 and 14.7 s after the kill, and nothing was missed.
The longest wait, 242 ms in both, came before healing began. The p99 of single seconds was 13 to 38 ms before the kill and 13 to 53 ms while the copies were made. In the second run it was 9 to 33 ms and 9 to 43 ms.
The books were under half a minute old, so each copy was short. Large books and separate machines have not been tried.
