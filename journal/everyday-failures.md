# Everyday failures: the design, before its code

Nothing here is built yet. It has four models, and the code should follow them.

Sections 1, 2 and 4 were [built with some changes](dropping-voters.md).

## The problem
A replica that reboots cannot tell its disk from an old one, so it must hear every other voter. Beside a dead node it waits for an operator, and among 600 nodes one is nearly always dead.
After a power cut every group waits for any one missing node, because of the census and the spares. And write-offs run inside Raft, which has bred seven known bugs.

## 1. Drop a voter that is gone (`models/dropping.pml`)
A, B and C keep a group, and C dies. A and B commit an entry that drops C. From then on every commit is on both, so either can reboot and recover from the other, even on an old disk.

| rule | the planted fault that loses a commit without it |
|---|---|
| Voters never fall below the configured number less one. | `DROPS_TO_ONE` |
| A start goes by a drop only once some report shows it committed. | `AN_UNDECIDED_DROP_COUNTS` |
| The entry that adds a learner *announces* it. It is promoted only once a majority of the wanted nodes, as voters, have synced that entry. | `ANY_MAJORITY_HAS_THE_ANNOUNCEMENT` |
| A start waits for every node that a heard log announces, applied or not, and for no other spare. | `ASKS_ONLY_VOTERS`, `IGNORES_UNAPPLIED_ANNOUNCEMENTS` |
| A stand-in's disk counts against the limit until every voter has its removal. | `A_DISK_IS_FREE_AT_THE_DROP` |
| A wanted node's disk counts even while it is dropped. | `A_WANTED_DISK_IS_FREED_TOO` |

Wanted nodes must also stay a majority of the voters. That is for progress: otherwise no announcement could be enough, and nobody could be promoted again.
A majority of the wanted nodes is weaker than every wanted voter that stays, and holds in the model. The first guess was that the last rule is needless, since it holds with three entries. It fails with four.

**The cost.** C is away for long enough to be dropped, B dies, and then C returns. Today A and C would serve if C was only cut off. Now they wait for B, or for a write-off, which loses nothing because A has every commit.
This cannot be had both ways. If A and C could go on without B, then A could not trust B's report alone after its next reboot. So it is when one region returns as another fails, unless the first is promoted again in between.
A pivot was considered, in which every quorum must contain A. B then recovers from A alone and A and C can serve, but A's own reboot still waits.

## 2. A clean stop needs no token
A node that is told to stop first has its groups drop the voters that are silent at that moment. Its next start is then an ordinary recovery. The model allows a drop at any time, so it covers this.

The other design was a one-time token, left on the disk and with peers. On paper it needs named holders that are a majority with the stopper, a durable spend at every holder, a spend by each start that does not redeem,
a guard against late deposits, and an end at every change of members. It serves no case more with three replicas: redeeming needs every holder, so a peer that dies after the stop blocks both designs.
It has one advantage. While B is down and C is not yet dropped, a C that returns can serve with A. With five replicas it would also allow a clean stop beside two dead voters. It was not modelled.

## 3. The clock follows
[Another design was built](clock-beside-a-dead-node.md). The model of this one is `models/dropped_clock.pml` at `a3a3bd00`.

A dropped machine is not missing when a new time line begins. That needs three things:

- The drop's two machines exchange and save their proofs, since one of them may have let out a time with the third (`THE_DROP_SHARES_NO_PROOF`).
- Neither lets out a time with the dropped one until both have saved its return (`THE_DROPPED_WITNESSES`, `ONE_MACHINE_READMITS`).
- A machine that has yet to recover is nobody's witness, since its disk may be from before the drop (`A_RECOVERING_MACHINE_WITNESSES`).

The model has three machines. With more, two machines that share no group can witness each other, and only `support` stops them. So support must count rejoined voters and not wanted nodes, and a node is
dropped for the clock only if every group that wants it has dropped it. That is argued and not modelled. Nor is the masters' saved time, which a power cut with an undropped missing node needs.

## 4. A census that misses some nodes (`models/census.pml`)
It is fooled only if every node that knows the newer file, and answers, has been restored. So if no group moves until all but u of M nodes have saved a file, and the census does without m, it takes M - u - m restored machines.
With u = M/6 and m = M/2 - u, each at least one, that is half. A census then does without a whole region of three. For three nodes the sum fails, and the voters' own logs make up for it.

The dropped nodes count among the m. Leaving them out for free is wrong: an old disk calls a node dropped that has since returned, and may be the one that knows.
**The cost** is u. While over a sixth of the nodes are silent, no group moves unless they are written off, and that then weakens this bound by as many.

## 5. A write-off outside Raft (`models/generations.pml`)
[write-off-generations](write-off-generations.md) tells what was built.

One command takes a number from the cluster file, freezes every replica that it does not name, reads their logs, fences the named in the file, and installs the best log under its number as the generation.
To resume is to run it again, with a higher number. If a named node has returned, the next run names fewer, and may name none.

The first model fenced first and then froze, and lost a commit in 651 states. A named node came back in between, a survivor backed it, and it backed the other. Two more rules came from the model:

- **A freeze is refused by a replica that has backed a named node** since the command read it (`THE_LOST_MAY_BE_MET`). Today's views already say that.
- **An install does not end a restart's wait for backers** (`AN_INSTALL_ENDS_A_RESTART`). A late install from a first command reached a node that a second had fenced, and revived the first's generation.

The freeze is saved, only the newest command may fence, and a replica installs only for the command that froze it last. The rule of backers needs no clock: a majority with voters that have rejoined, or every voter.

## What an attack found
The first four are planted faults that the models now catch. No run was found in which dropping alone loses a commit.

- **The log's drop is not the clock's** (`THE_COMMIT_IS_THE_DROP`). A and C can commit C's drop while B has not heard of it. B and C then let out a time. After a power cut with B's disk old and C missing, A says that C is dropped, and a line begins too low.
  So each of A and B must first stop witnessing with C, and only then send its proof. A machine saves "dropped" for the clock only once it has the other's.
- **One old disk undoes a write-off** (`A_SURVIVOR_IS_REWOUND`). B and C are written off, and A goes on. A's disk is then put back to before its freeze, and B and C return. Every voter of the old generation is there, so it serves again.
  In the model no replica reads the fence: only commands do. So a start must ask the census and the masters for a newer file, even if it hears every voter. And nothing may be installed until the fence has reached those that the lost would ask.
- **That a replica has backed a named node must outlast its restart** (`A_MEETING_IS_NOT_SAVED`). The model kept it for free. It is enough that a restart changes the view, and so refuses the freeze.
- **The census counts in the old file** (`COUNTS_IN_A_GROWN_FILE`). Six nodes grow to 18, so three may be untold. If all three are of the first six, two restored machines fool a census that does without two.
  So "all but u" must hold among each earlier file's nodes before a group moves, also when one file follows another at once. The bound is then half of *that file's* nodes, and must be counted in machines: two founders of a cluster that has since grown to 600.

By reading:

- **A refusal is not silence.** A newer node turns away hosts whose certificates it has revoked. Today the census then waits. One that does without some nodes would count that node among them, though it is up and knows.
- **The write-off's number needs a majority** of the active nodes, and with two of three lost there is none. The model's counter is always there. Two commands with one number would each install a log under the same generation.
- **The model has no timestamps.** The lost leader may have served reads under a lease that no survivor logged, so the new generation must stamp above any such lease. Logs must be ranked by term before length.
- **"Loses nothing" needs a survivor that has rejoined.** After a drop A has every commit, but not if it has rebooted since B died, for its disk may be old. The command must still ask for `--accept-data-loss` then. The model gives up whatever no survivor has, so it does not check this.
- **A clean stop can turn a hiccup into a stop.** C is silent for a second just as A is told to stop, and is dropped. The group is then down for as long as A is, where today B and C would serve once C is back.
