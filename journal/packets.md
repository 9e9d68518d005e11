# Packets: why a large cluster relays

[Hubs](hubs.md) have since replaced the grid.

**Problem.** The first run on real hosts had 12 VMs of 2 cores, 1 ms apart. At 1,000 transfers/s a node
used 0.53 cores, and at 20,000/s 1.27, with p99 44 ms. Six times that load then cost almost nothing
more (1.32 cores). What had stopped growing was the packets: 5,100 a second in and out at first, then
20,100, then 20,900. So a packet costs these VMs about 65 µs, whatever it holds, and the ledger's own work
is the small part. Their network is a tunnel in user space, so real hardware pays less, but the shape
is the same. Any two groups may share a transfer, so the links grow with the square of the nodes, and
at 600 nodes the merchant's leader would get a packet for each of its 24,000 Prepares a second.

**Options.** `peak` on 4M wallets for 4 to 6 s, one run each. Packets and cores are the median host's.

| 12 nodes | offered | p50 / p99 ms | packets out/s | cores |
|---|---|---|---|---|
| lanes turn every 0.5 ms, sockets 0.25 ms | 120,000 | 28 / 95 | 10,400 | 1.32 |
| 0.5 ms and 2 ms | 100,000 | 25 / 42 | 7,200 | 1.21 |
| 1 ms and 1 ms, 4,000 writes/s | 100,000 | 23 / 43 | 5,900 | 1.23 |
| 2 ms and 2 ms, 2,000 writes/s | 100,000 | 39 / 76 | 3,800 | 1.05 |

| 48 nodes, 1 ms and 1 ms | offered | p50 / p99 ms | packets out/s | cores |
|---|---|---|---|---|
| a link for each pair | 100,000 | 38 / 90 | 7,900 | 1.27 |
| the same, 5,000 writes/s | 100,000 | 39 / 84 | 7,100 | 1.12 |
| **relays, 4,000 writes/s** | 100,000 | 35 / 65 | 5,600 | 0.98 |
| the same | 300,000 | 45 / 83 | 5,800 | 1.21 |

1. *A slower pace.* It delays all eight hops of a transfer, though only two of them fan out.
2. *A budget of writes*, shared by the links in use, from which replication and witnesses are exempt.
   Kept. Alone it makes each link's gap grow with the cluster, and it can't help a node that many send to.
3. *Resolves that wait for a later frame.* Not built: a strong read waits for the Resolve, and under a
   budget they already share packets.
4. *Relays over a grid* (chosen). A node talks to its row, its column and its twins in the other
   regions: 12 of 48 nodes, or at most 29 of 600. The extra hop is *faster*, because a quarter of the links
   can each write four times as often. It also bounds the packets of a hot node, whatever its load.

It is all in the transport. The engine already allowed for lost and late frames, and only marks the
ones that must go directly. With 32 peers or fewer nothing is relayed.

**What it costs.** A dead node now loses frames between healthy ones. Its neighbours use the other corner
of the rectangle once its link fails or has been silent for 0.5 to 0.75 s. If a relay is up but can't reach
the far end, the asker goes direct after 1 s without an answer, and the answer follows it back. The
simulator does not run the transport, so this is tested on sockets, and by
`MERIDIAN_DIRECT_PEERS=4 meridian chaos --nodes 18 --regions 3`: 63 faults in 90 s, no violation.

**The next limits.**
- *The client.* One host that wrote to 48 nodes had its tunnel's core full at 500,000/s. A client now lets
  batches gather for 125 µs for each node that it is busy with, up to 4 ms, and large runs use several hosts.
- *Silence taken for death.* On 108 nodes in three regions, lanes searched for a leader 158 times a second
  with no fault, and reads had a p99 of 513 ms. When a pair has only one question open, a read that waits on a
  Prepare looks like 200 ms of silence. Across regions the limit is now 400 ms.

**A wrong guess.** I expected the merchant's group to set the rate on one machine as on many. With 42
processes at 120,000/s, the busiest used 0.57 cores and the others about 0.4.
