# Runs on many machines

These runs predate the present [batching and admission](../docs/flow-control.md), and have not been repeated with them. Across regions, time
reached every master [with no delay](#three-regions).

| target | measured | |
|---|---|---|
| The rate per node at 48 nodes is ≥ 70% of that at 12 | 72% between the best runs at p99 ≤ 200 ms, which were 1,450,000/s and 500,000/s. No size reached 25 ms. | met, **narrowly and in one run** |
| Across regions, p99 ≤ one round trip + 25 ms, or two | 78 and 129 ms at 120,000/s on 9 nodes, against 84 and 143. | met in **3 runs of 6** |
| A region is cut off: nothing is lost, and all serve within 10 s | 120 nodes at 120,000/s missed nothing, and the longest wait was 4.9 s. 600 missed nothing in one run and one read in another. | met, but **a starved client collapsed twice at 600** |
| 600 nodes in 3 regions take 120,000/s, with a node killed and a master lying | Nothing missed, p99 310 ms. The 600 nodes shared 65 VMs. | met, on fewer machines |
| Doubling under load loses nothing, and keeps p99 within 2× | 66 ms in the worst second, against about 40. | met |

Every run was `peak` on 40M wallets and 2,000 shards, over TLS, with its history checked. **None had a violation.** The code is that of
`ea8d359` unless it says otherwise, with the default settings.

The hosts were virtual machines about 2 ms apart, of 2 cores unless it says otherwise. Their network is a tunnel in user space, which took a fifth
to a half of a core. No VM of 2 cores got much more than 1.5, other guests at times took one of the two, and one small job took from 0.06 to 0.26 s on them.
So latency is far worse than on real hardware, and noisy.

## One region, 6 to 48 nodes

Each node had a VM, one lane and six groups. On each new cluster `meridian rebalance` was run once, and then rising rates for 8 s each,
after 6 s of warm-up. This is the best run of each size that had **p99 ≤ 200 ms** and missed nothing. 5% of `peak` is declined.

| nodes | offered/s | confirmed/s | for each node | p50 / p99 ms | CPU µs | frames | writes to peers | fsyncs |
|---|---|---|---|---|---|---|---|---|
| 6 | 280,000 | 264,637 | 44,100 | 41 / 69 | 16.9 | 0.06 | 0.04 | 0.007 |
| 12 † | 500,000 | 471,437 | 39,300 | 44 / 130 | 16.1 | 0.12 | 0.05 | 0.008 |
| 24 | 750,000 | 703,509 | 29,300 | 53 / 108 | 20.8 | 0.23 | 0.08 | 0.011 |
| 48 † | 1,450,000 | 1,353,210 | 28,200 | 66 / 118 | 21.6 | 0.39 | 0.09 | 0.012 |

† At `0f1e775`, before three small fixes. CPU, frames, writes and fsyncs are over all nodes, for each transfer and its read. CPU leaves out the tunnel and the
masters. 6 nodes were not tried at a higher rate. At `f5bba9f` the best were 423,793/s on 12 nodes and 1,119,979 on 48.

**The best runs do not repeat reliably.** The clusters of 12 were the four quarters of the 48 VMs.

| nodes | offered/s | runs within 200 ms | the others |
|---|---|---|---|
| 12 | 450,000 and 500,000 | 3 of 4 at each | one quarter took 1.6 and 6.6 s |
| 12 | 550,000 | 0 of 3 | 216 ms, which would make the ratio 65%, and twice 8 to 9 s |
| 24 | 850,000 | 0 of 1 | 965 ms. Runs at 800,000 and 900,000 failed too, on a cluster that lost a VM. |
| 48 | 1,400,000 | 1 of 2 | 6.8 s, and 14 missed |
| 48 | 1,450,000 ‡ | 1 of 1 | |
| 48 | 1,500,000 | 0 of 3 | 633 ms ‡, 7.3 s, and 5.3 s with 96,761 missed |

‡ With the VM that had lost most CPU exchanged for a spare, and other hosts for the load. At these rates the warm-up of 48 nodes has waits of seconds, probably
until slow nodes had [handed over](lending.md) their groups, as that version did by their load. [The journal](unequal-machines.md) has what was mended on the way.

![Confirmed transfers and their p99 against the offered rate, at each size](../docs/scale/sizes.svg)

**Doubling**, from 6 to 12 nodes at 30,000/s: every group was in place 11 s after `add-node`, and nothing was missed. The p99 of each second was
35 to 50 ms before, at most 58 during the move, and 52 to 66 after it, when the client still had the old file.

## Three regions

In every run across regions on this page, the simulated reference stood in for GPS, and the masters of all regions reached it with no added delay.
A source that is really 60 ms away gives a bound of 30 ms, so each region needs real sources of its own.

Nine nodes with two lanes and two groups each, on VMs of 8 cores, for 12 s at each rate, with clients in their payers' region. Each set of VMs was picked from those that had
lately lost little CPU. The round trips are of UDP under load. Within a region they took 1.6 to 2.9 ms (p99 7 to 10). Commit-wait took under 0.001 ms on average.

| round trip, p50 / p99 ms | offered/s | wallets in one region, p50 / p99 ms | in two | most cores that a VM lost |
|---|---|---|---|---|
| 59.2 / 61 | 120,000 | 67 / **86** | 68 / 128 | 0.8 |
| | 30,000 | 66 / 77 | 67 / 129 | 1.4 |
| | 120,000 | 67 / 78 | 69 / 129 | 1.3 |
| 60.0 / 66 | 120,000 | 69 / 82 | 71 / 137 | 1.4 |
| | 30,000 | 69 / **111** | 78 / 111 | 3.4 |
| | 120,000 | 69 / **131** | 72 / **166** | 1.8 |
| 59.8 / 64, at `8a02492` | 30,000 | 68 / 82 | 68 / 121 | 2.1 |
| | 120,000 | 68 / 80 | 70 / 88 | 1.4 |
| | 10,000 | 67 / 77 | 68 / 85 | 1.6 |

A transfer between regions usually takes [one round trip](one-round-trip.md), like any other.
**It depends on the hosts.** A group has one replica at home, so nothing takes over from a leader that is merely slow. On twelve VMs of 2 cores the first p99 was 87 ms or more
in every run at 30,000/s, with earlier builds.

## Many nodes, and losing a region

600 machines could not be had. So **600 node processes ran on 65 VMs**: about 21 on each of 16 VMs of 8 cores, and about 5 on each of 49 of 2, which were at their limit.
There were three regions 60 ms apart, a group for each node, 15 masters, 3 hosts for the load and 3 for the clock clients.
The distance was simulated, and so was GPS: every master reached the one reference with no added delay.

The load was 30,000/s for 20 s and then 120,000/s for 60 s. A master lied by 5 ms from second 40, and a node was killed from 55 to 65.

| | on 226 cores | earlier: on 264, `f5ea33f` |
|---|---|---|
| confirmed/s, beside 119,000 reads, none missed | 112,630 | 113,150 |
| p50 / p99 ms | 192 / 310 | 184 / 802 |
| in one region; in two | 187 / 304; 204 / 321 | 181 / 873; 191 / 601 |
| reads | 182 / 871 | 210 / 1,285 |
| longest wait | 2.3 s | 3.1 s |
| 1,000 clock clients: width p99 in the worst region, and at most | 12.7 and 19.4 ms | 7.3 and 11.5 ms |
| of their 10M readings, refused or missing true time | none | none |
| they named the liar | no: intervals were as wide as its lie | no |
| widest clock bound, on the median node and the worst | ±4.2 and ±15.3 ms; five nodes passed the 10 at which they refuse | ±3.4 and ±9.4 ms |
| requests refused each second, for all reasons | 156 | 237 |
| cores, without the tunnels | 61 | 86 |
| the busiest nodes, and the median | 0.25, 0.17, 0.16; 0.10 | 0.27, 0.21, 0.21; 0.14 |
| frames and fsyncs for each transfer | 7.3 and 0.8 | 8.6 and 1.2 |

The busiest node led the merchant's wallet.

**The merchant's region cut off** for 20 s at 120,000/s, with its masters. Its client could reach both sides, so the whole load went on. Nothing was lost in any run.

| nodes | code | that client's host | missed, of 10.8M | longest wait | leaders home after it healed |
|---|---|---|---|---|---|
| 120 | `4912530` | lost 3.4 cores to other guests | 0 | 4.9 s | 10 s |
| 600 | `8a02492` | lost under 1.5 | 0 | 8.3 s | not measured |
| 600 | `012e714` | lost 3.0 | **2,915,855** | over 10 s | 11 s |
| 600 | `012e714` and a change to the client | lost 2.9 | **2,751,251** | over 10 s | 39 s |
| 600 | `ea8d359` | another, which lost 0.4 | 1 | 9.6 s | 29 s |

In the two failures the misses were as many as that one client sends, and **it did not recover while the load lasted**. Its one thread had 80,000 requests a second for up to 600 connections,
and was full even on the better host. The last row changed the host, so it does not show that cured. A change to retries that is in the last three rows is also a suspect, and has been taken out.
[The journal](region-cut-at-600.md#a-client-that-collapsed) has more. The cause has since been [found and removed](bugs/starved-client.md), as shown in the simulator and against stand-ins for 600 nodes.

![The last of those runs, second by second](../docs/scale/region-cut.svg)

## From earlier designs, not repeated

On 12 nodes in three regions at 20,000/s, no request was missed in any of these (`6c6545f`, or † about `f7ab4c2`):

| | longest wait |
|---|---|
| One node loses power and its unsynced writes | 1.0 s |
| All nodes do, and are started again 2 s later † | 7.5 s |
| One node is cut off for 6 s † | 1.5 s |
| A machine is destroyed, and an empty one takes its name † | p99 0.8 s in the worst second; settled in 7.3 s |

- Reads of two other regions' wallets as of 1 s ago took 7 ms (p99 24), all from followers nearby †.
- 60 node processes on one machine, in three regions at 30,000/s, with one paused for 7 s: nothing missed, p99 144 ms in one region and 160 in two (`ef4805a`).
- **Simulated**, by `meridian sim --large`: 600 nodes, 2,000 groups, 120,000/s. The mean node sends 4,950 frames a second and the
  busiest 6,202, or 77 and 93 when idle. p99 is 62 ms, also across regions, and a crash costs 1.0 s. [The run](bugs/large-run-of-lookups.md) takes about 5 minutes and 4 GB.

## To repeat it

Set the hosts up as [deploy.md](../docs/deploy.md) says, with `init --shards 2000 --groups G --allow-faults`. For the sizes in one region, run
`meridian rebalance --seconds 3 --limit 24` during a first load. Then, for the large run
([benchmarks.md](../docs/benchmarks.md) tells how the parts start together):

    meridian bench --workload peak --wallets 40000000 --rate 30000 --surge 20,60,4 --warmup 20 --seconds 60 \
        --part I/3 --region R --start-at - --history I.packed --json >I.json       # on each load host
    meridian clock-bench --cluster F --region R --clients 333 --seconds 66         # in each region
    meridian fault master0 lie 5ms
    meridian bench-merge *.json --histories *.packed

The large cuts have `--surge 5,50,4 --warmup 10 --seconds 45`, and last from second 12 to 32. The other runs differ in `--rate`, and have no
`--surge`. 24 and 48 nodes had four load hosts with `--senders 2`. The plots are `scripts/plot.py sizes` and `timeline` of the reports in [`scale/`](../docs/scale).
