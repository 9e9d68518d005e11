# Losing a region at 600 nodes

Twelve nodes at 20,000/s lose a region for 20 s and miss nothing. 600 nodes at 120,000/s failed the same
test twice, with no wrong answer. The causes and the cure follow those two runs.

**First run.** Transfers recovered in 3.1 s. A fifth of all reads, the share that names the merchant, were
missed until the region returned: 461,099 requests. The backlog of retries then made transfers wait up to 10 s.

The cause, found by reading the code, was the fix for false alarms in [packets](packets.md). A participant
asks after an open Prepare every 300 ms, and doubted the owner's leader only once a question was 400 ms
old, so never. In a small cluster other traffic soon finds the new leader. Among 600 groups some are not
found, and one open Prepare blocks every strong read of its wallet. That is fixed in `c910cf4`.

**Second run**, with that fix, was worse: 2,735,465 missed, and it did not recover while the load lasted.

| each second, over the run | first | second |
|---|---|---|
| reads blocked | 156,620 | 564,975 |
| searches for a leader | 4,789 | 24,329 |
| connections made | 802 | 3,178 |
| requests refused | 24,024 | 81,546 |
| cores of the merchant's leader (0.53 with no fault) | 0.84 | 0.86 |
| widest clock bound on a node | 7 ms | 194 ms |

It looks like retries feeding on themselves. These are suspects, and none is proved:

1. *Blocked reads spin.* The merchant gets 24,000 reads a second, so a failover fills its list of 32,768. The rest are told
   to ask again, and since `8e2343c` the first 8 tries have no backoff. That was meant for transfers.
2. *A blocked read is silent* for 400 ms, which is also when a leader is doubted. Finding it again resends
   everything that waits on it. Parked Prepares reassure their sender, and reads should too.
3. *Bypassing the relays has no limit.* A silent node is called directly by everyone who waits on it, and
   `c910cf4` added a second way to get there.
4. *The hosts.* The ten worst clocks were all on two VMs that lost 2 to 3 of their 8 cores to other guests, and
   waits of 2 s had begun before the cut.

On one machine, 90 nodes with 600 groups at 120,000/s and a region paused for 11 s missed nothing with
`c910cf4`. The longest wait was 5.5 s, with the machine overloaded. So it takes the size, or those hosts.

## Reproducing it

It takes sparse traffic between pairs and a shortage of CPU, but not 600 nodes. So: 144 nodes on 48 VMs of 2 cores, which
they saturate, at 60,000/s, with a region cut off for 15 s.

| | `bd0debe` | with `6dc1a80` |
|---|---|---|
| missed, after the warm-up | 6,041 | 0 |
| transfer p99 | 5.6 s, and it never recovered | 0.7 s; the longest wait was 3.3 s |
| attempts timed out, each second | 13,340 | 199 |
| inquiries | 22,428 | 566 |
| connections made | 275 | 39 |
| frames relayed, of about 360,000 | 31,919 | 208,853 |

The old code fell over before the cut, from the start of the load alone. The last row shows how: the relays were all but abandoned.
The second build also had the new threads and log, so the simulator's counts below are the cleaner evidence.

## The causes

Each was work that grew with the trouble that caused it.

1. **Leaving the relays was free.** A question that was lost stayed unanswered for ever, so the pair's next frame went direct. And
   the cure for suspect 2 made it worse: a reassurance was urgent, so each blocked read opened a connection. More links
   make smaller packets and more delay. *Now* only a search for a leader goes round the relays, at most twice a second for a lane.
2. **Slow was taken for dead.** That aborted attempts and then sent every question again. *Now* only an ignored ping counts,
   and a leader that turns up after all is sent nothing twice. Pings replace every kind of reassurance.
3. **Every lane found every new leader by a timeout of its own**, for 200 groups, and then probed ten times a second.
   *Now* a new leader tells all lanes. That is 120,000 frames once, a tenth of a second's usual traffic. Probes back off.
4. **Blocked reads cost all the time.** Each turn looked at all of them, and each bounced to its front every 400 ms.
   *Now* they wait in order of timestamp behind their obstacle, and a front's repeats come at doubling gaps.

`crates/sim/tests/bounded_recovery.rs` counts these at 60 nodes. On the old engine, 780 of 2,400 reads sent 2 s after a cut were still
waiting 300 ms later, a cut opened 360 connections, and 1,140 reads behind one Prepare were blocked 7,257 times. Now it is none, at
most 120, and once each. `orphaned_prepare.rs` now also loses the announcement, or its participant would have nothing to search for.

## At 600 again

At `161b938`, on 39 VMs where the failures had 90, the same test missed nothing. A harder one, which cuts off the merchant's
region, recovered from the cut and then missed 3,365 requests in a second disturbance that began 14 s later. That is not explained: a starved VM
with 15 nodes on it is the suspect, and there was no time for another run. [scale.md](runs-on-many-machines.md) has both.

## On less CPU

At `f5ea33f` the merchant's region was cut from 600 nodes that had 264 cores, where the run above had 312. The small VMs of one region were at
their limit before the cut. The same cluster was then cut at half the rate.

| each second, over the run | 120,000/s | 60,000/s |
|---|---|---|
| missed, in all | 1,486,432 | 0 |
| requests sent again by fronts | 735,799 | 14,809 |
| inquiries | 68,718 | 1,880 |
| searches for a leader | 13,799 | 1,562 |
| connections made | 2,058 | 130 |
| requests refused | 38,018 | 140 |

So the cut itself is survived, and the shortage of CPU after it is not. That may explain the 3,365 above too. But it is also a flaw: the
cluster stayed down after the region returned, where it should have refused the excess and carried the rest. Admission cannot do that here, because a
node gets 400 requests a second and its window is never below 1,024. **That is the next thing to try:** a window that may close to tens when the groups are many.
It is a guess from the code, and was not tested. 600 nodes of an earlier build on 48 VMs of 2 cores, offered 30,000/s with the distance simulated, fell over in the same way with no fault at all, so it takes no cut to reproduce.

The guess was wrong. [short-of-cpu](short-of-cpu.md) has the causes.

The guess was [wrong](short-of-cpu.md).

## Three more runs

The same test on 244 cores, the merchant's region cut off for 20 s at 120,000/s. This time the reference stayed reachable from both sides, so the lost region's clocks went on serving.

| | missed | p99 ms before the cut | longest wait |
|---|---|---|---|
| Timeouts that stretch (`29d7c6d`) | 1,083,190, but it recovered | 512 to 1,319 | |
| And longer waits: a wave of 18 ms, a linger of 15, 1,000 writes a second | 628,009 | 272 to 281 | |
| And reads that leave a lost region (`8a02492`) | 0 | 281 to 358 | 8.3 s |

We blamed the merchant's new leader, which in the first run was on a starved VM. The second run gave it away: **exactly 40,000 were missed in each second**, which is all the reads
of one client. It was in the lost region and could reach both sides. Its transfers followed the leaders, but its reads went to the nearest node for ever, and that node
was alive and could read nothing. Now a read leaves the region after two failures, and all do once most of the region's groups are led elsewhere.

In the third run new requests were quick after 3 s, and the backlog of those seconds took 5 more. The longer waits are now what a pressed host does above 64 nodes.

## A client that collapsed

We took those 5 s for the client's retry budget, and let a request that was sent before its leader moved follow it without a token (`7c1e6a0`). The next run missed 2.9M,
at times exactly the 80,000 a second of the lost region's client, and went on so after the region had returned. That client's host was losing 3 cores to other guests, and its one thread was full.

1. We blamed a pass over all parked requests at each answer about routes, which was indeed quadratic. Without it 2.8M were missed.
2. On a fresh host one read was missed, and the longest wait was 9.6 s. The thread was as full. Someone who had no part in this judged that run **not as strict**, since it takes the
   slow client away, and the two failures stand.
3. So the free retry had shown no gain, and was a suspect. It is out again (`4912530`), which leaves retries as they were in the run that missed nothing.
   With that, 120 nodes missed nothing on the starved host. There were no machines left for 600.

**Not mended, and the place to start.** The likely cause is that a cut doubles the nodes that a client talks to, and the healing makes it three times. With 600 connections a packet
holds two or three answers, so the thread spends itself on packets, its tries become overdue, and the retries keep all the connections in use. A client that is behind should
fall back on a few nodes, since any node gives the right answer. It should be reproduced first, with a throttled client.

It was, and the cause was another: see [starved-client](bugs/starved-client.md).
