# A rebuild that never ended

**Problem.** A replica that lost its disk copied its leader's whole checkpoint, installed it, and found that the leader's log no longer reached
back that far. So it copied everything again. It takes only a history whose copy lasts longer than the log. With 64 lanes a lane keeps 32 MiB of log.
With that, one group, 1.3 GB of history and 60,000 transfers a second, five copies were begun and four installed in 47 s, and the
group became whole only after the load had stopped.

## Options

| option | verdict |
|---|---|
| The leader keeps its log until the copy ends. | The log kept would grow with history, and a stuck receiver could fill the leader's disk. A new leader would not have it. Not built. |
| The receiver stores the log while it copies. | The same disk at the other end, and a replica that holds entries which it cannot apply is a new state for every rule about voting. Not built. |
| Rounds that fetch only the missing runs. | Runs never change, so this needs nothing from the protocol and nothing held back at the source. **Chosen.** |
| The same, and the source does not merge runs that the receiver has. | It would end whenever the copy is faster than history grows, and not only when it is three times as fast. But runs would pile up at the source, each of which every new transfer must ask, and a receiver that never finishes would stop the merges. Not built: it is the next step if the factor of three ever matters. |

## How fast a copy must be

Let history grow at a share ρ of the copy's speed. A merge makes the receiver fetch again what it already has. My first argument said that this
does no harm for any ρ below 1/2, because each large merge leaves the copy nearer to the end than the last one did. **That was wrong.** It looked at one level, and the
setbacks of all the levels add up. A model showed it: history is a number of checkpoints, its runs are that number's digits in base 8, a round fetches the
runs that it lacks, and the copy ends when a round lasts at most four checkpoints. Each cell is the most rounds in 2,000 random starts.

| ρ | 100 to 1,000 checkpoints | 10,000 to 100,000 | 1 to 10 million |
|---|---|---|---|
| 0.0625 | 4 | 7 | 10 |
| 0.12 | 6 | 11 | 15 |
| 0.25 | 9 | 18 | 24 |
| 0.33 | 15 | 27 | 38 |
| 0.38 | 21 | 47 | 71 |
| 0.45 | 961 starts had not ended after 200 | 1,988 had not | none had ended |

Up to 0.38, no copy sent more than 2.1 times the final history. [The last section](#why-a-copy-ends) has the proof that survived, for ρ ≤ 1/16.
One source with 120,000 transfers a second has ρ = 0.11, and the limit is near 400,000.

## What else it took

- **A change of leader.** Replicas take checkpoints at different moments, so no two have the same runs. Making them the same would tie every replica's checkpoints
  to its leader's. Instead the copy stays with its source. That opened a hole: a source that was written off may hold entries that the group has replaced.
  So a follower's checkpoint is installed only if it ends in the present term, and the source takes a fresh one after each round so that it soon does.
- **A dead source.** Waiting keeps what has come, and starting again ends the wait. The receiver waits as long as starting again would take, which costs at most twice the better choice.
- **Restarts.** Staged runs are ordinary files that a start would sweep up, so a small list names them. The list is not trusted: each file is read again, and counts only if its checksum is right.
- **Whose rot it is.** The receiver sends the checksum of the part that it has, and the source carries on from that. If the end is wrong, the source reads its whole file to see whether the fault is its own.

## Mistakes

- **The first simulator scenario could not fail.** With resuming taken out, the replica was still rebuilt. A leader kept up to 4 MiB of entries in memory for a slow follower,
  and never dropped those from its log, which in the simulator is longer than any run. Now the limit on the log holds. In 3,000 seeds, 368 then had a round that was too old, and 394 resumed one.
- **Installing as soon as the log reached the checkpoint was too soon.** With the log really short, a scenario installed twice: the log's start had passed the first
  checkpoint before the replica caught up. Now the log must have room for another round of the same length.

## Result

In the run above, the replica needed two rounds and one installation, and was a voter at the first look, 15 s after its restart, under the full load.

The cost to payments was measured with 1.5 GB of history in one group, `bench --workload uniform --rate 20000 --seconds 8`, and all three nodes and the client on four cores of
a host with a load average of 55 to 92 on 32 cores. Three pairs of runs gave a p99 of 14.0, 14.5 and 15.2 ms with all replicas whole, and of 12.6, 23.5 and 24.4 ms during a copy.
No request was missed. The receiver ended with 133 to 144 MB resident. A quiet machine has not been measured.

## Why a copy ends

Let history grow at a share ρ of the copy's speed. Without merges, a round that
sends m bytes leaves ρm for the next, so the rounds shrink until one fits in the log. A merge is a setback, because the merged run
must be fetched although its parts were. But a run of size s is made only once in s bytes of new history, and in that time a copy sends s/ρ.

Take ρ ≤ 1/16, and suppose that a round starts with at most 2s missing, where s is the size of the runs of some level. If no run of size s is made
during it, what is missing afterwards is the new history, at most s/8, and at most one run of the level below that straddles the old end.
That is 2s/8, the same position one level down. If a run of size s is made, the copy is back at 2s, but the next such merge is now
almost s away. Going down all the levels, with one setback at each, lets history grow by at most 4ρs(1 + 1/4 + 1/16 + …) ≤ s/3.
So no level sets the copy back twice on its way down, and it ends. Only ρ matters, and not the size of history.

A book's first run of each level is up to 15/8 of the usual size, and takes that much longer to gather.

That bound is cautious. In the model of the merges, copies always ended at ρ = 0.38, and often did not at 0.45.
One source whose groups take 120,000 transfers a second has ρ = 0.07.
