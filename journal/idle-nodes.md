# An idle node

## The problem
An idle node took 2.7% of a core, and 600 on one host are to take under 1% each. Its threads woke 359 times a second, and a wake-up costs 40 to 100 µs in a VM, whatever follows it.

## What was tried
These are three idle nodes for 6 s, from the threads' own accounts in the kernel. The builds are `everyday` ones, run one after the other on a busy machine.

| threads | before: % of a core; wake-ups a second | after | by |
|---|---|---|---|
| lanes and peers | 1.57; 154 | 1.05; 111 | Ticks meet at the multiples of true time |
| the heap's watcher | 0.40; 51 | 0.03; 3 | It looks once a second while there are no calls and no growth |
| the clock | 0.29; 68 | the same | |
| seven other timers | 0.45; 86 | the same | |
| all | 2.72; 359 | **1.82; 268** | |

**Only the watcher's change is kept,** and one run of that took 2.14%. Its lanes and peers woke only 116 times a second, so a part of the table's first row is the luck of each start.
The ticks are in the commit "node: wake less often when idle". They came up to 2 ms early until they met, and never late, so that no heartbeat was put off.
But seven of 432 simulated stories then failed. Four missed a limit on a wait or a share, such as 1,224 ms against 1,180 for a read in a ring of cut links. In three, a leader or a payment did not come in time after a change of members.
We take it that ticks out of step break ties between replicas. That was not confirmed, and half a percent of a core at most is not worth a slower failover.

The first call wakes the heap's watcher, so a flood finds it looking every 20 ms as before. A follower that grows without any calls is noticed within a second.

## What stands in the way
**The aim is missed.** Ticks that meet within a node, and not across nodes, might save some of that half percent. One thread for the seven timers would save about 0.2%, and the links' tick within the lanes' about as much.
The rest is what a failover in 250 ms asks for: ten heartbeats a second to each peer, and their answers. Only groups that go quiet, with one heartbeat for a pair of nodes, would save that. They were not built.
