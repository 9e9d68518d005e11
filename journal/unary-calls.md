# Callers who make one call at a time

## The problem
Every headline figure came from the Rust client, which batches. Most users will generate a gRPC client and make unary calls, on a connection each.
At `7f03ef9` one such caller waited 1.4 ms, 64 of them got less than from PostgreSQL, and 1,000 cost twice what they should. `bench --callers` now measures that.

Figures are `scripts/bench.sh callers --callers N`, which is `uniform` on 1M wallets, for 2 to 4 s. They are from 9 cores (one lane a node) or 18 (three lanes) of a shared Intel VM
whose other cores were full of builds, so the same run differs by a third from minute to minute. Most are from dev builds, which are optimised. "Before" is `1c65ad6`.

| callers | aim | result |
|---|---|---|
| 1 | a median of 0.8 ms | **Missed:** 0.91 to 1.23 ms with one lane, and once 3.4. With three lanes 1.10 to 1.46 |
| 64, closed loop | ahead of PostgreSQL | **Met:** 29,400, 32,100 and 24,600/s against 17,600, 22,300 and 18,200, in turn on 9 cores. On 18, only 32,000 against 29,700 |
| 1,000 | 200,000/s, p99 ≤ 25 ms, 30,000 a core-second | **The cost is missed:** 21,900 to 23,500. On 18 cores 200,000/s had a p99 of 20, 28, 64 and 153 ms. The closed loop made 150,000/s |
| 10,000 | 120,000/s, p99 ≤ 25 ms | **Missed on 18 cores:** none missed, but a p99 of 93 and 113 ms. 50,000/s on 9 cores had 17 ms |

In the last two rows the nodes and the generator took 14 of the 18 cores, and the generator ran up to 48 ms late. So those tails are partly its own, and need a larger machine.

## Many callers: what a call costs
At 80,000/s the threads that serve the API took 37 µs a call, and the lanes 18. Of the 37, the kernel had 10 and HTTP/2 had 6. The rest was spread over tasks, allocations,
copies and tonic's layers. Each reply also woke its task from the lane's thread, and tokio makes a system call for every such wake-up.

| design | result |
|---|---|
| **Take calls straight from `h2`.** An ordinary transfer or strong read gets no task. It joins its thread's batch, and the replies come back as one message for each turn of a lane | 26 µs at 80,000/s. Per core-second at 60,000/s, in turn: 16,700, 16,400 and 16,100 against 14,300, 10,200 and 12,500. Kept |
| That, on the thread that turns the lanes | 14,200 and 12,900 against 13,400 and 13,400, at 50,000/s, and a p99 of 611 and 18 ms against 34 and 13. Lost |
| That, with a period of 6 ms and not 3 | 19,400 and 17,900 at 50,000/s, but only 24,900 against 22,200 at 200,000/s, where the median rose from 8.9 to 12.1 ms. It would slow a closed loop, which waits two periods. Not kept |

The switches are in `fd4ede8`. Other calls, and any that is malformed, limited or not all there yet, still go to tonic, so there is one place that words errors. hyper no longer serves this port.
Streams cost what they did: `peak` at 120,000/s had 39,200 and 33,100 a core-second against 34,300 and 32,500.

**Where the time goes now,** at 200,000/s: 9.5 µs in the kernel for one read and one write, which on loopback includes delivering the reply; 5.8 in `h2`; 11 in TLS, copies, allocations and our own code;
11.4 in the lanes; and 3 in the store. No function has over a twentieth. With 10,000 connections the same code takes 52 µs and not 26, so we take it to be waiting for memory.
To get 30,000 a core-second, 9 µs must go. An HTTP/2 server of our own, with a few hundred bytes of state for a connection, might do it. We did not write one: it would face strangers, and `h2` has years of defences.

**Threads.** A node had one API thread for three lanes, which 200,000/s overran: it confirmed 13,000 a second and missed 267,000. A crowd now gets one for each lane.
Two for each lane was our first guess, since a call costs its thread twice what it costs its lane. With 10,000 connections that had a median of 47 ms against 11 and 12, and took more CPU.

## A few callers: waiting is pure loss
64 callers got 20,600/s with a median of 3.0 ms, which is one call each in a period. [The rule](batching.md) took them for a load worth batching, but nobody else could come while they waited.

| callers, on 9 cores | the rule's period | 1.5 ms | 0.75 ms | none |
|---|---|---|---|---|
| 64 | 20,600 | 21,400 | 26,600 | **34,400** |
| 200 | 35,300 | | | **55,600** |
| 400 | **61,900** | | | 56,800 |
| 600 | **83,300** | | | 72,700 |

A rate cannot tell these callers from a stream of the same size, and a higher threshold for all would make middling streams dearer. The number of calls under way can: in a closed loop no period changes it.
So unary calls count towards the period only while a node has more than 128 under way, which is where the table turns. It costs an open loop of unary calls some CPU: 3.1 cores against 2.85 at 10,000/s.
The simulator has no unary callers, so it does not run this.

## A few hundred callers: a period costs them a quarter
1,000 callers waited exactly two periods of 3 ms, with two thirds of the cores idle. These are single runs of 3 s on a quiet machine of 32 cores, with 3 lanes and 9 groups. The period was capped by a switch.

| longest period | calls a second, with 16 generator threads | with 8 | the nodes' cores, with 8 |
|---|---|---|---|
| as it was, 3 ms | 148,600 | 165,600 | 7.0 |
| 1.5 ms | 177,300 | 196,000 | 12.5 |
| 0.75 ms | 169,500 | 226,200 | 16.8 |
| none | 168,400 | 218,900 | 17.5 |

**A third more calls cost two and a half times the CPU.** Callers that wait can get it no other way, so it is spent on them alone (`node/src/service/company.rs`).
A connection that has two calls under way shows a caller that does not wait, and such a load is batched as before. So is a crowd of over 144 connections for each lane, which leaves no cores to spare, and so are calls in JSON.
No period at all was kept, since it needs no new rule in the lanes and differs from 0.75 ms by less than two runs do. The table is of the switch. The rule that replaced it has not been timed.

The generator's threads mattered too, since each of their wake-ups is part of a caller's wait. 64 callers made 27,700 calls a second on 16 threads and 30,900 on 3. A closed loop now has a thread for 24 callers, on at most a quarter of the cores.
**That is the generator's gain, and not the nodes'.**

| also tried | result |
|---|---|
| One lane and 3 groups, with 3 API threads | 222,300 on 12.8 cores with no period, and 210,000 on 9.8 with 1.5 ms. 64 callers made 34,600. So fewer groups suit unary callers, but they carry only half the batched load |
| Two API threads for 1,000 callers | 201,100, against 226,200 with three |
| Four | 151,800, but the host was busy in that run |
| Two API threads for 64 callers | 32,600, against 34,600 with one |

45,000 a second from 64 callers needs a latency of 1.4 ms, which is what one caller alone had on that machine. So that is a matter of wake-ups and syncs, and not of what a call costs.

## One caller: ten wake-ups and a sync
This is one transfer from a trace of system calls, sent to a node that did not lead its owner's group, in µs. Tracing slows it a little.

| step | |
|---|---|
| the caller writes, and the API thread wakes | 49 |
| it decodes the call, and the lane's thread wakes | 108 |
| to the witness and back | 152 |
| to the owner's leader | 66 |
| it prepares, and the follower's thread and then its log's wake | 208 |
| the sync | 167 |
| the follower's thread wakes, and its word reaches the leader | 69 |
| the outcome reaches the front | 58 |
| the API thread wakes, and the reply reaches the caller | 228 |

A wake-up takes 35 to 60 µs on this VM, and the code after it runs cold. Commit-wait has passed long before, and no timer is on the path.
The nodes share a disk, on which a sync took 170 to 400 µs. If the two wallets are in different groups, the second entry often arrives during the first one's sync and waits for it. That is more likely with more lanes, which have more groups.

| design | median, ms |
|---|---|
| as it is | 0.93 |
| calls on the lanes' thread, which saves two wake-ups | 0.84 |
| no witness at all, which bounds what a leader could save as the second clock | 0.87 |
| both | 0.79 |

Neither earns its place. The first lets a payer's messages hold up replication, and loses with 64 callers (32,900 against 34,400). The second is a change to rule 1 for 6%.
PostgreSQL had 0.82 to 0.99 ms on the same cores, and once 1.35, over a Unix socket and with no TLS.

## What is still wrong
- Nothing admits calls before an API thread has decoded them. Beyond what those threads can do, calls wait in sockets, and callers that give up and connect again add to the load.
- A connection never leaves its thread, and threads are chosen by counting connections. So a few very busy connections can share one thread while others idle.
