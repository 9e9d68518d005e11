# Crash vectors, and voters that never drop

**The problem.** Meridian promises that a minority of a group's replicas may come back on an old or empty disk. Rule 4 keeps that promise: a replica that
starts is *held* until it has heard from every other voter. Its model had three fixed voters, and said that the simulator covered the rest. It did not. Scripts on
real processes lost confirmed transfers, each within the promises, in ways that 26,500 seeds had not found:

| story | what went wrong |
|---|---|
| A learner stands | A replica voted for a learner whose log alone held its promotion, and forgot. No voter knew of that term, so it voted again. A late request then gave the learner its majority: two leaders in one term. |
| A removed voter stands | The same, for a voter that had not heard of its removal. |
| Three go down to one, and five to three | A replica that was held for 5 s was removed, erased itself, and came back as a learner. Twice over, that left one voter, which confirmed alone. |
| An old quorum | One old disk and two replaced replicas were "every other voter" to each other. They formed a second group, which made the real one erase itself. |
| A twin | A frozen node was restored elsewhere, and woke. It had never restarted, so nothing held it. |
| A stale write-off | A survivor that had missed a move took over, although the new replica had more. |
| Parted files | A leader moved whole groups to nodes that only its own cluster file had, and the runbook said to erase those. |

They have two causes. **Asking the voters covers only what is finished.** A promise that a third party still holds, to be completed later, is known to no voter.
And **the cure for a doubtful replica was to throw it away**, which made the voters fewer and the copies too, just when the group could least afford it.

## The design

- **Crash vectors**, from "Recovering Shared Objects Without Stable Storage" (Michael, Ports, Sharma and Szekeres, 2017). Each start takes a higher incarnation, and
  those who let it rejoin save that first. Every message carries what its sender knows. A majority that counts on the old start includes one of those peers, so it was either complete before that
  peer answered, and is in the answer, or it hears of the new start and drops the old promise. It no longer matters who the candidate is. An incarnation has a random part, since twins from one disk count alike.
- **A leader vouches** for a held replica, by committing one empty entry without it. That is the paper's recovery from a live majority, with Raft's own commit as the round.
  The replica keeps its id and its files. An empty or damaged disk takes the same way, and then copies.
- So **only moves change the members**: one voter more, then one less. The voters are never fewer than configured.
- A removed replica stays until a full set of voters say that they are well without it.
- Where the log cannot know, the cluster file says where else the group may be. A start asks there if most of its voters are no longer wanted, and a write-off always does.

That deleted re-admission, the list of learners that a leader might create, the list of replicas that must never start again, the asking of learners with
pending promotions, and the [voter that is never sent its own removal](bugs/removed-voter.md).

## What else was weighed

| option | what became of it |
|---|---|
| Ask every node that has ever been a member, with no vectors | Tried in the model. It passes a move with an old disk (1,502,490 states), and fails with a twin after 32. Every dead learner and scrapped machine would also hold up every restart. |
| Keep re-admission, with a floor of more than half of the configured voters | Tried in the model, and kept there as `REMOVES_THE_HELD=3`. Three voters of five commit on two disks. |
| Joint consensus | Not built. It was meant to replace the special cases for even numbers of voters, but those came from re-admission, and went with it. Against four voters it gains one thing: the two that stay can go on if the old and the new replica fail together, during the one heartbeat between the two changes. It does nothing for forgotten votes, and it would have needed two replicas on one node to re-admit. |
| Skip a term after each start | Not built. It makes a forgotten vote harmless only if no candidate can be more than one term ahead of a majority, which pre-votes do not ensure. It leaves acknowledgements and twins, and unseats the leader at every restart. |
| Peers remember the boots that they have seen replaced | Not built. A peer that restarted while the first twin was frozen has never seen its boot. Boots must be ordered, and the order saved and passed on, which is a crash vector. |

The price is about 25 bytes on each message between replicas and each write of a replica's state, by count of the encoding, and one sync at each peer before it answers a new start.

## The model

`models/rejoin.pml` now has moves, twins, empty disks, write-offs and disks that are put back twice. It finds every story above but the last in the old rules, and
[models/README.md](../models/README.md) lists the sizes at which the new ones pass. Some searches did not end, and found nothing as far as they went: a move with two old disks on any nodes
(12 million states), a twin and a restart (12 million), five replicas with two old disks and no cut (6 million).

Depth-first search did not find the old quorum in 8 million states, although it is there. It is found in 0.8 million once the faults wait for the moves to end and the new nodes are cut off.
The first such run passed, wrongly: the cut came so early that the old replica was never "replaced". So each narrowed size that must pass has a planted fault that must fail beside it, where there is one.
And a counterexample must be read. The first one for the removed voter was another story, which the old code guarded against and its model did not.

## What no algorithm can tell

Take replicas A, B and C, all started from disks and cluster files of last Monday, and cut off from every other node.

1. In one run it is Monday, and the group has just restarted. It must serve, or no group could ever restart while some other node is away.
2. In the other, B and C were replaced on Tuesday, and the group has confirmed transfers on A, D and E since. Only A counts as a bad disk.

Every byte that the three can read or receive is the same. A clock does not help, since a group may lie stopped for a week. So the promise needs one of them to have,
or to get, a newer file. If the file has since moved the group back to B and C, they look like a group that never left, and so those two count as bad disks again.
Even then the real replicas erase nothing: one is erased only if its own file does not want it.

There is a second pair. A, B and C restart with the newest file, which replaces C by D, and D does not answer. In one run the move has not begun. In the other it ended while A was down,
and B and C are on old disks. Only waiting for D tells them apart, and then a group could not restart while the target of any move was down. We chose not to wait, so
C counts against the limit until its group is *whole* without it, which includes A. That is also the moment at which C erases itself.

## Wrong guesses and later finds

- The first plan kept a new id for each re-admission, and swapped ids by joint consensus. Writing down why the leader's commit made that safe showed that the commit was all that was needed.
- A write-off first compared only the lengths of logs to tell whether a returning replica held something given up. The simulator refilled such a replica before its removal, and it then stayed for ever.
  The survivor now skips at least 65,536 terms, so the last term tells the two histories apart, and no term of the lost is used again.
- A survivor with an old cluster file took over in the simulator, although the command checks the files first. The replica now checks too.
- For a moment after a write-off the survivor is the only voter. The simulator put back a backup from that moment when the group was whole again, and it asked nobody and led alone.
  The voters that stay are now compared with the configured number. [aimed-faults.md](aimed-faults.md) has the other finds.
- A test of slow copies began to pass in one round, where it expects several. Removing the lost replica had, by accident, let the leader drop its cached log once. A replica that needs a copy now pins none of it.
- The runbook's first remedy for two files that both added nodes emptied only one side's. On real processes a group stayed on them, since its leader had the other file,
  in which the same numbers were wanted. Both sides now retire their new nodes first.
- One seed in 20,000 lost a commit because the code, unlike the model, took the members from the latest reports only. A peer told of a move, came back on an old disk, and the move was forgotten.
- The search for a group that has moved took an answer to be true for ever, and a node with no copy to know nothing. [Both were wrong](reviews-of-replication.md#two-ways-to-a-second-group-within-the-promises).
- One more random draw made an unrelated test of a paused node fail. Before the change it failed too, for 3 seeds of 12: a front refused a request for an heir's old lag. That is mended where the heir is named.
