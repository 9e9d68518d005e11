# Four seeds that looked like wrong answers

All replay at `a3a3bd00`. One was the product's fault, and three were the simulator's. No oracle was changed.

## 62079956: retired nodes resumed on a line that the others had left
Nodes 0 and 3 were retired, cut off, and heard no master for a second. Meanwhile the sources stepped 1.87 s forward, the active nodes served that line, and the sources came back.
A retired node refused while its masters were silent, but stayed joined. When it heard them again there was no step to see, so the two told a `Now` that was 1.3 s too low.
`late.pml` has a retired node but only one step, which is why no model showed it.

A retired node now joins again after any such silence, on answers to later questions (`models/retired.pml`). Two other mends were weighed:

- *Forget only the others' saved proofs.* The node would stamp nothing, but would still say that it has joined, and two such could let a third in.
- *Begin a new run.* That also ends its reports on successors that were never started, so a cluster of retired nodes would stop at the first silence of 300 ms.

The chosen mend had the second flaw too, until the fourth rule of joining counted such successors as having kept their line.

## 62010119: the nemesis damaged two replicas of three
A run of node 1 rotted in a part that merges do not read. It was merged away, so the nemesis counted the replica as sound, although a copy for a peer had just read the old file and found the rot.
The nemesis then took node 2's log. The group was written off to node 0, which had 24 of 68 entries and lacked the wallet's opening. That is beyond the limit on disks.
A replica now counts as damaged while any rotten file of its group is on the disk.

## 62016487 and 62083855: the rot hit another group
The simulator finds an entry by its bytes, flips one, and takes a failed read as proof that it hit the right entry. Idle groups log the same bytes.
At a second rot the entry was unreadable already, so the flip stayed, in another group's entry. The store was right to report that. We had suspected the leader's check of entries that it reads from disk, wrongly.

## The stops and waits
These were read from traces, and not taken further.

| seed | what the trace shows |
|---|---|
| 61046982 | Node 5 gets the lead and hands it on after 2.5 s, about every 35 s, long after the last fault. That is the pattern of a sick node's trials. Why it counts as sick is not known. |
| 62023087 | The lead moves to a node other than the first wanted one, 44 s after the last fault. The cause is not known. |
| 62026543 | Three of five voters are lost, and survivors reboot during their takeover. |
| 61057284 | A step of 3 s is undone across regions, on clocks 15 ms wide, after a node's pause. It fits the known issue of an undone step. |
| 61043684 | A step of 53 ms is undone, between regions 60 ms apart. One node has not joined after 7.1 s. |
| 61067516 | The masters step by 68 ms within 275 ms, on clocks 8 ms wide. One node has not joined after 1 s. |

## 63003442, later: a chargeback was declined for funds
A privileged debit that fitted, but queued behind an older debit, was declined as of a moment when its wallet had been short. It now waits its turn.
Three kinds of random load did not reproduce that. The story needs an older debit that waits for *another* wallet's money, and a chargeback that arrives long after its stamp.
