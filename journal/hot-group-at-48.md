# What holds 48 nodes back

**Problem.** A node of 48 carried 59% of what a node of 12 did, where 70% is wanted, and nobody had profiled it.
All runs here are `peak` in one region, on VMs of 2 cores, with 4M wallets for 5 s, once each.
[scale.md](runs-on-many-machines.md) has the measurements proper.

**Where a VM's time goes.** At 400,000/s on 48 nodes, an ordinary VM spent 17% of its two cores in the network's tunnel and 7% in
the kernel's workers, against 22% in the engine and its sockets. It spent about as much at 240,000/s: most of the cost is packets and
syncs, whatever they hold. No VM got much past 1.5 cores, and the tail grows as one nears that. The fee wallet's and the merchant's
leaders used 0.70 and 0.79 cores against 0.57, chiefly to find a claim by binary search and to sum the merchant's postings for each
read. The engine and the store no longer do either.

## Fewer, larger steps

| 48 nodes | wave / linger / pace, ms | writes/s | offered/s | p50 / p99 ms |
|---|---|---|---|---|
| | 5 / 1 / 1 | 3,000 | 520,000 | 48 / 137 |
| | 10 / 2 / 1 | 3,000 | 520,000 | 45 / 142 |
| | 10 / 1 / 1 | 6,000 | 520,000 | 49 / 164 |
| | 10 / 1 / 2 | 2,000 | 520,000 | 52 / 91 |
| a later build | 10 / 2 / 2 | 2,000 | 640,000 | 55 / 107 |
| **and half the packets with clients** | **10 / 2 / 2** | **2,000** | 640,000 | 56 / 100 |
| the same | 10 / 4 / 2 | 1,500 | 640,000 | 61 / 109 |

Waiting longer hardly moves the median, because a hop that waits less queues more. The bold row is now the default above 16 nodes.
It rules out a p99 of 25 ms there, which these VMs did not give even 6 nodes at 10,000/s. On a better network it should be
[overridden](../docs/flow-control.md#batching). A cadence that follows the host's load would suit both, and was not built.

Without relays (400,000/s, 5,000 writes/s) p50 / p99 was 51 / 122 ms, against 41 / 123 with them.

## A hot group's nodes shed the rest

`rebalance` could only move a leader, and placement then gave its node as many groups as any other. Now a pin carries how many
ordinary groups its group counts as, and the usual levelling does the rest. Moving leaders by themselves among a group's
replicas would need no file, but across regions only one replica is at home, and followers of a hot group are loaded too.

With 192 groups at 400,000/s, the fee wallet's leader went from 0.80 to 0.67 cores, the merchant's from 0.79 to 0.75, and p99 from
84 to 95 ms, which is noise. A hot record then counted for a quarter of an ordinary one. It counts for half now, since reads are
not among the records. At 640,000/s the fee wallet's leader was then no longer among the six busiest nodes.

What is left is that equal VMs are not equal. The busiest nodes are the same slow ones from run to run, and a VM that loses a
core to other guests sinks the run. Nothing moves work off such a node unless an operator gives it a lower weight.

## Overload: two cures

Offered 600,000/s, 48 nodes confirmed 296,000, timed out 470,000 attempts a second and sent 3M requests a second again. Requests that
queued behind the hot group counted as stalled, so every front made room beside them, until its leader's turns were so long that it was
taken for dead.

| offered 800,000/s | confirmed/s | missed |
|---|---|---|
| **Old requests that still finish do not count as stalled** (`85a812c`) | 629,346 | 0 |
| That, and a lane that is behind tells its senders to admit less (`bcb3732`) | 383,021 | 492 |

The second seemed necessary, since each front sees only a 48th of the queue. It was run once, with a load host that stalled for
0.5 s, so it may be better than it looks. But the first was enough, and is simpler.
