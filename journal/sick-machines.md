# The sick machine, on separate machines

The designs for a [sick disk](sick-disk.md), a [cut link](cut-links.md), [failover](failover.md), [health](health.md), [restarts](restart-proofs.md) and [healing](self-healing.md) were each
built in the simulator and tried on one host. This is what they did on six VMs, with faults that the VMs' host made.

**The set-up.** Six nodes of 8 cores and 3 lanes, 18 groups, and a round trip of 1 to 2 ms. A seventh VM sent `meridian bench --workload peak --wallets 10000000 --rate 120000`, which checked every answer.
With three regions, each had two nodes, they were 60 ms apart, and the one sender was in the first. The references and all masters were on an eighth VM, which every node reached with no added delay. It stands in for GPS.
The hosts had other tenants. Each figure is one fault in one run, and several faults shared a run. No run had a violation, and only the slow masters made a request miss its deadline.

A healthy second had a p99 of 13 to 60 ms in one region, and of 130 to 280 ms in three. That spread is wider than the aims of 1.5 and 2 times, so those are judged only roughly.

| fault | how | one region | three regions |
|---|---|---|---|
| Hung disk | `meridian fault NODE hang-disk` | longest wait 51 ms, p99 17 to 27 | 643 ms, then p99 189 to 266 |
| Slow disk | 80 operations a second | 38 ms, p99 19 to 24 | 379 ms, p99 186 to 274 |
| One link cut | dropped silently | 709 ms, then p99 18 to 25. One way only, 676 ms | 786 ms, then p99 135 to 248 |
| Killed | SIGKILL | 230 ms | **729 and 655 ms**, against an aim of 430 |
| Paused | SIGSTOP for 3 s | 222 ms | **852 ms**, and 795 as its leads came back |
| 5% of its packets lost | for 18 or 25 s | 721 ms, and after 4 s p99 16 to 26 | 618 ms, then p99 180 to 247, with one second of 463 |
| Starved | on one core with three busy loops | see below | **1.7 s**, then p99 202 to 385, against 170 |
| One down, and another's process killed and started | 5 s apart | **4.2 s** for the oldest requests | **7.4 s** |
| Gone for good | `--heal-after-s 20` | its 9 replicas were remade; p99 at most 58 | the same; p99 at most 379 |
| Masters 30 ms away for 20 s | | **refused after 8 to 9 s**, and 1.8M requests were missed | not run |

The first five rows are of `69c3277` in one region and of `1c65ad6` in three. Loss and starvation are of `b54a988`, and the rest of `1c65ad6`.

## What the machines showed that the simulator had not
- **Real loss was not found at first.** With `1c65ad6` no lead moved in 18 s, and half of the seconds had a p99 of 120 to 180 ms. TCP stalled about once a second, on one of the node's five links at a time, and the rule looked for a link that stalled often.
  It now counts stalls over all of a lane's links.
- **Nor was starvation:** p99 32 to 86 ms against 20. A round trip hides a wait for a core, so the kernel's own figure is now a symptom. With that, the starved node gave up its leads in three regions.
  In the one-region run p99 stayed at 13 to 28 ms, but the node's log shows no handover, and we did not check that the fault had taken hold. So that case is not shown.
- **A healthy node was called sick** in three regions, in the region of the node that had lost packets. We did not find out why.
- **An outage is paid for long after it.** The restarted node took 1.4 s to open its store, and in one region its shards seem to have served about a second later. But the client sends its backlog only as fast as leaves new requests quick,
  so the oldest waited for 4.2 s. Across regions the p99 stayed at 2 to 7 s for 13 seconds. We did not separate the outage from the backlog there.
- **Twenty seconds of slow masters are too long under the simulated references.** A node refused only once its last agreement had aged past 10 ms, which is the rule. But it must allow for 900 ppm under references that may drift
  against it, and began at 1.6 ms. Under real servers it allows for 200 ppm, which by that arithmetic lasts 40 s.
