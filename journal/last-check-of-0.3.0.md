# The last check of 0.3.0

[The verdicts](#the-verdicts-as-the-docs-of-030-gave-them) are at the end. The checker, a model, wrote none of the product.

## The problem
[The check before](check-of-0.3.0.md) used a debug build, and left over a dozen promises unchecked. Its power cuts lost no unsynced write, so it would have passed a product that never syncs.

## What was added
| promise | how | shown to be able to fail |
|---|---|---|
| Power cuts | Each node has an ext4 on a loop device, which is shut down without writing its cache or journal | With `fsync` stubbed out, two cuts gave 24,442 violations |
| `seen` | Three of six nodes are frozen and cut off, and wake to silent masters | Without `seen`, 192 violations |
| A write-off that loses transfers | The closing postings are a second claim beside the journal | No |
| Full disks, `--trust-disks`, the archive, chronyd, `clockbound`, credentials, upgrades | Episodes under `deployed`, judged by the usual rules | Not beyond the self-test |
| The clients' retries and waits, `import`, `migrate` | `drills.py` | No |

The first episode for `seen` froze all nodes together. It passed without `seen` too, since nobody confirms anything meanwhile. Only the control showed that.

## The runs at `52a7e510`
The host's load was 55 to 450 on 32 cores. From the third row down, most runs had their data in memory, where a sync costs nothing.

| runs | episodes | tries | result |
|---|--:|--:|---|
| General, in one region and in three | 111 | 6.9M | Passed |
| `aimed` across regions, and `crowded` | 34 | 19.4M | Passed |
| `aimed` in one region, twice | 8 | 1.3M | Both ended at `starved-badly`, so its later episodes were not played. No wrong answer |
| `pauses` in three shapes, `everyday`, `healing`, reboots | 72 | 4.4M | Passed |
| 20,000 a second; ballast | 10 | 5.5M | Passed |
| The new episodes | 57 | 3.5M | No wrong answer. Two runs failed, as below |
| Under chronyd, four runs | | | Stopped, with no closing journal to judge by |

Healing and reboots across regions were left out for lack of time.

## What failed
- **A crash between a drop and an exclusion.** Groups drop a dead node after 20 s, and under real servers the clocks exclude it after 22. `dropped-and-crash` strikes at about 21 s, and the clocks then wait for the dead node.
  The simulator does the same: kill one of `three(true)`, run for 21 s, and reboot another. That test came too late to be merged.
  `at-once` now plays `excluded-and-crash` under chronyd, which waits 4 s more. That episode has not been run.
- **`starved-badly`** wants a starved node to say within 8 s that it is sick. It failed at loads of about 220 and 70, as it had once in the check before. We do not know whether the node was not sick, or too starved to answer.
- **A wait of 9 s in `archive-swaps`.** Nothing on the audit's connection to one node was answered for 15 s, not even `Now`. That began while the node was dead, 1.6 s before its start, and `status` reached it meanwhile.
  So we suspect the audit's gRPC client, on a host that was nearly out of memory. That is not proved. The same seed passed on a quieter host.
- **The pipeline's wait** was 189, 283 and 224 ms after kills, and 179 to 207 after pauses. At `72e3308a`, ahead of all other work on the host, all six took 151 to 163 ms.

## The checker's own wrong guesses
- It took the references' line for the system clock, and reported 1,071 bounds of `clockbound` as too narrow: 37.93 ms or more, for a step of 50. That line was 12.13 ms behind, so the true distance was 37.87 ms. The episode now measures the distance, and passes.
- It timed single calls with `bench --callers`, and saw 2 s beside a paused node. That flag sends each connection to a node picked at random. The drill now calls the Rust client itself.

## Attacks on changes of protocol
**Passing on a served line's id** gave a wrong `Now` in four scripted stories, which are in `sim/tests/clocks/dead_node.rs`.

| story | time went back by | what came of it |
|---|--:|---|
| `time_offset_s` is taken back, so an old id returns, while two nodes are cut off | 998 ms | The shorter wait on a served line was taken out |
| A frozen node's new id is borne out by a slow answer from the old line | 23 ms | Mended |
| The offset is lost with an empty disk, beside a dead node | 1 h | A stated limit, and a rule for operators |
| The same with an old disk, which failed before the change too | 1 h | The same |

**The archive** made a failed read temporary, where it had meant damage. We read each place that ignores such a failure, and found none unsafe.

`00e3ce1d`, `df46adbf` and `2de01d48` only withhold or repeat messages, and `dd3009bf` only narrows when a replica takes an id. They were read, not scripted.
`Scene::rejoin` is back to its stricter form. The audit's rule that a majority serves leaves out holds and captures, so nothing checks that those are served *during* a fault.

## The verdicts, as the docs of 0.3.0 gave them

This check is of release 0.3.0. Tests that were aimed by reading its code then found bugs that it had missed, which [the changelog](../CHANGELOG.md) and [the known issues](../docs/known-issues.md) list.

**At `52a7e510`, the independent audit found no wrong answer in 41 million tries, through 292 episodes of faults. Four checks of progress or waits failed.**

[The audit](../checkers/audit/README.md) shares no code with the product. It ran a release build at 1,000 to 20,000 transfers a second in most runs, on three to six nodes, each its own process.
The host was overloaded, so it judges answers exactly and waits only roughly. [The runs](#the-runs-at-52a7e510) are above.

| promise | verdict |
|---|---|
| P1 Durable | Held through kills, pauses and partitions, old, empty, damaged or full disks, and 176 cuts of a node's power that lost unsynced writes. |
| P2 Ordered | Held beside a wrong clock and two lying masters. With `seen`, it held beside three frozen machines. |
| P3 Whole, P4 Honest | Held. |
| P5 Once | Held, with racing holds, captures, refunds, freezes and deadlines. |
| The feed | Held. Another cluster's cursors were refused. |
| One time line | Held through faults of a reference, and steps of all sources. |
| Progress | Held under the references, also with `--trust-disks`. Beside a dead node, payments resumed within 4.7 s of a reboot or power cut. **Failed under chronyd.** |
| One sick node or link | No caller waited over 0.6 s beside a dead or paused node, a sick disk or a cut link. **A starved node failed.** |
| The Rust client's waits | Single calls waited at most 184 ms. **The pipeline missed its 250 ms once in six,** with 283. |
| `status` tells the truth | Held, in 74 claims. |
| A write-off that loses transfers | Lost only what was confirmed while the survivor was behind. Nothing was posted twice, and every half-applied transfer was named. |
| Backup and restore | Held with MinIO, also after such a write-off. |
| The archive | No wrong answer while its store hung, or its objects were damaged or swapped. **One run failed on waits.** |
| Credentials | Held: roles, `--debits`, expiry, revocation, and a new authority under load. |
| Upgrades | Held from 0.2.0, back, and forward again. `migrate` from 0.1.0 kept every outcome. |
| `import`, and the four clients' retries | Held while nodes were killed and paused. |
| `clockbound` | Held beside two lying masters. |

### What failed

- **Under chronyd, a node crashed just after a dead one was dropped,** and all payments stopped, in four runs of four. That is a [known issue](../docs/known-issues.md). Those runs' answers could not be judged.
- **A starved node did not report itself sick within 8 s,** in two runs of two. This was not traced.
- **The pipeline's 283 ms** followed a kill, at 20,000 transfers a second.
- **Beside a damaged archive, transfers to a restarted node waited 9 s.** The audit's connection had hung since before that node started. In a second run, none waited over 82 ms.

### Not checked

- Answers under real time servers at this commit. They held in two runs at `e9f755ac`. PTP was never run.
- The p99 beside a lossy, late or starved node.
- Torn writes, and power cuts of the references' hosts.
- Restored machines, for which `.ci/run` [has its own check](../checkers/restore/README.md).
- Amazon's own S3.

At `e53173a8`, the code for S3, VMClock, ClockBound, NTP, PTP and gRPC was read against their specifications. One deviation is left: the API ignores `content-type`, where gRPC recommends status 415.

### Random faults on real processes

`meridian chaos --seconds 1800` passed with the seeds 31, 58207 and 73914: 1,948 faults, no wrong answer and no operator. The longest recovery took 13.1 s, and one run missed 442 requests.

Of 83 [scripted cases of earlier bugs](long-runs-of-faults.md), 79 passed and none gave a wrong answer. Three describe scenes that the design now refuses, and one was inconclusive.

### Simulated seeds

The 200,000 fresh seeds of `meridian sim --seeds 94000000..94200000` gave no caller a wrong answer. Fifteen [fail](last-seeds-of-0.3.0.md):

- **Nine stop or wait too long.** Six meet known issues, and one a case that needs an operator. Two, in which disks take over 0.5 s to sync, were not traced.
- **Six trip the simulator's checks of replication** just after a write-off. In four, a sole voter crashes before it has synced its own vote, and is elected again in the same term. In two, a written-off node deletes its damaged copy early.
