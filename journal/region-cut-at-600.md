# Losing a region at 600 nodes: not solved

Twelve nodes at 20,000/s lose a region for 20 s and miss nothing. 600 nodes at 120,000/s failed the same
test twice, with no wrong answer. There were no hosts for a third run.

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

The first two have since been changed: a read backs off from its first retry, and one that has been blocked for
140 ms tells its front that the leader is alive. **That has not been tried at 600 nodes**, so this stays unsolved.
`crates/sim/tests/orphaned_prepare.rs` fails without that reassurance, so the second suspect was real. It also fails
if a participant doubts its owner's leader as late as it did in the first run.

**To repeat it.** A third run was prepared for `fb3cee5`, but no hosts could be had. Use the full-size set-up of
[scale.md](../docs/scale.md), with `--rate 30000 --surge 5,50,4 --warmup 10 --seconds 45`. From second 14 to 34, cut
region 2's nodes and masters off from everything, its own load hosts included. This is read back from the two
runs' reports, since their commands were not kept, and the load hosts' side of the cut is inferred from the quick recovery.
