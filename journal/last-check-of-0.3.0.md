# The last check of 0.3.0

[docs/checked.md](../docs/checked.md) has the verdicts. The checker, a model, wrote none of the product.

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
