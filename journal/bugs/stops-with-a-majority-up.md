# Groups that stop with a majority up on good disks

Independent tests of restarts, and a review of the documented waits, listed these. Plain Raft would go on in each, since it assumes that no disk is ever put back and has no write-off.
The aim was that after kills, pauses and cuts alone, any majority serves. None of them is fixed. An argument below is on paper unless it names a test or a model.
A, B and C keep the group. Each case has a `known_bug_` test in `sim/tests/membership`.

## Two runs that look alike
In each row the nodes that are up have the same disks and get the same messages. So they serve in both runs or in neither, and the second loses a confirmed transfer.

| test | the run that waits | the other run |
|---|---|---|
| `a_power_cut_that_one_voter…`, `a_reboot_soon_after…` | C dies, and B reboots. | B and C first confirm a transfer that A misses, and B comes back on a disk from before it. |
| `two_processes_that_restart…` | C is dead and dropped. A and B are killed, and start again. | In between, both are written off and C goes on, with new nodes and masters beyond a cut. The marks prove the disks, and say nothing of that. |
| `a_power_cut_during_a_move…` | N is a learner in C's place, and dies in the power cut. | B was cut off, N was promoted, and C removed. A and N confirm a transfer. A and C come back on old disks, of which only A's still counts. |
| `the_sole_survivor…` | B and C are written off, and A reboots. | B and C had returned and been promoted, and are now cut off. A's disk is from before that. |

`look_alikes.rs` tells both runs of the last two rows. The replicas that are up have the same logs and members in both, and wait for the same nodes.
We tried a search that gives up on silent nodes after 20 s. The sole survivor then served, and in its other run it led without a confirmed transfer. The group that was moving still waited.

The masters often know of the second run, and larger clusters already [go by them](census-passed-over-the-survivor.md). But they may be replaced or lose their disks, which is a known loss. To go by them here would widen it.

## A dropped voter that returns
`a_dropped_voter_that_returns…`: C is dropped, B is lost, and C returns. A has every commit, so A and C could safely go on. But only at the price of another promise:

1. B was only cut off. A and C go on without it, and confirm a transfer. C dies, A's disk is put back, and the cut heals.
2. C never returned. A reboots, and the cut heals.

A and B cannot tell these apart, since B took no part in what A and C did. The second is the promise that a node may reboot beside a dropped one. So one of the two stories must wait.
We keep the reboot, since among many machines one is nearly always dead. A lease would tell the runs apart, but durability trusts no clock.

## A pause that outlasts a shutdown
`a_pause_that_outlasts…`: A is shut down while B is silent, so [B is dropped](pause-beside-a-shutdown.md). Three ways were weighed:

| way | what it gives up |
|---|---|
| No drop at a shutdown | A clean reboot within 20 s of a death would need an operator. Today's wait ends when A is back. |
| For a while, every quorum must contain C | A new kind of quorum in elections, commits, read rounds and write-offs. |
| A seals its disk and leaves a token with C, and its next start must hear C | A new way out of recovery. A proved start and a release must honour the seal too, or an old disk redeems the token. |

`models/taking_back.pml` tries the last in two forms, and also lets C take B back by itself. Two of the three lose a transfer, and one waits where the promises say that it does not, because these runs look alike:

1. B returns, and confirms a transfer with C. B dies, C's disk is put back to before B returned, and A starts.
2. B was dead all along. C reboots too, and A starts.

The second is any planned restart of a larger cluster beside a dead node. Under real time servers the clocks exclude B at the same moment, and would need the same change.

## An interrupted write-off
`an_interrupted_write_off…`: A is frozen, and B and C return. A may not thaw, since it cannot tell an interrupted command from a slow one that has yet to fence the others.
Once the fence is in the cluster file, the replicas could finish it themselves. No two runs are known to forbid that, but it was not built. It would need three rules:

- A slow command may still install on any survivor, even one that is no member. So every node of the file must first answer, and give up that command's freeze.
- The survivor may have installed, confirmed transfers alone, and been put back. So every disk must be proved.
- Two replicas with equal logs must not both install.

`models/generations.pml` has that as `FINISHES`, in one atomic step, and it holds. It fails without the first rule (`BESIDE_THE_COMMAND`) or the second (`ON_ANY_DISK`).
So a fix seems possible, with a new exchange among all nodes. It would not help once a lost node has rebooted, or while any node of the file is switched off. No code was written.

`status` says to run the command again.

## Replicas that are not remade
- **`a_second_dead_node…`.** Starts and requests look for a group on its wanted nodes, so those must stay a majority of its voters. Without that rule `models/stand_in.pml` fails (`ANY_NUMBER_STAND_IN`), and [7 of 900 seeds failed](../self-healing.md#how-it-was-checked).
  A start would have to wait for the spares, which trades this for a stop after each power cut beside a dead spare. `replace` mends it.
- **`a_dead_node_is_not_replaced…`.** A census does without a third of the machines. If a group could move by a file that another third lacks, then restoring the last third would hide the move, where it now takes half (`models/census.pml`).
  We tried that limit. It ends the stop, but it is the model's failing case `NODES=12 UNTOLD=4`, so it was not kept.

## Whether the masters help
Masters now [hear how old each disk is](../masters-as-a-fence.md), so the first rows were weighed again. They stay.

| idea | the run that loses a transfer |
|---|---|
| B rejoins if its disk is as new as its masters last heard. | They hear five times a second. B and C confirm a transfer after the last report, and B's disk is put back to that report. |
| B tells the masters before it votes in a new term, and rejoins if A has led ever since. | With three machines, B's own master and C's are a majority. B and C elect C and confirm a transfer, C dies, and B's master is put back with B. A's master has heard nothing in either run. |
| B's masters confirm each write. | None, but only if they are on other machines, and they would be on the path of every commit. That is what a fourth replica already is. |

With five replicas, or two dead of six, the same runs apply to the voters that the survivors' quorums share. A dropped voter and a missing region differ in who was written off or cut off, of which a disk's age says nothing.
