# Groups that disagree about what they did together

**The problem.** Six loaded nodes' folders were copied half a second apart, and all were put back. The cluster served, took payments and called itself whole,
with 631 transfers half applied. Each group's log was a true prefix of its history, so no check inside a group could see it. Only `audit --transfers` did, if someone ran it.

**The choice.** Each pair of groups keeps one sum of hashes of the legs that either has posted for the other, and their leaders compare it as of a whole second below both safe times.
The [design](../docs/replication.md#groups-check-each-other) has the rules. These were the other options, judged by argument and not built:

| option | why not |
|---|---|
| One net sum for each group, added up over the cluster | 8 bytes a group, but one silent group blinds the whole check, and a difference names nobody. |
| Sums for each second, dropped after a while | A disk that is a week old is then compared with nothing. A running total still differs a week later. |
| Sums worked out from the books on demand | A participant's postings are filed by wallet, so each comparison would read every wallet. |
| Compare the highest attempt that each has seen | It says nothing of what was posted, and a lost leader's uncommitted Begin looks the same. |
| No transfer after a start until the pair has agreed | One dead group's open Prepare pins a safe time, and would then stop payments between two healthy groups. |

A pair takes 64 bytes: the total, and what each of its last three busy seconds added. A quiet pair can so be compared at any time, and a busy one within two seconds.
The sums are added at the Commit in the log and not at the posting, since a leader posts ahead of its log and a reset of the sums must fall at the same place on every replica.

**Format 24 and write-offs are one case.** In both, a group's sums are off for a known reason. It logs that they begin again, and each pair logs the first difference that it then sees as its baseline.
So nothing has to be agreed between two logs.

With 2,000 idle groups on three nodes, the first lap raised the nodes' CPU from 0.36 cores in the last release to 0.51, which includes all other changes since. The start took 3.0 s against 2.8.
Under `peak`, all of `Ledger::apply`, in which the sums are added, was 2.9% of the nodes' samples, and the comparing 0.01%.

## What went wrong on the way
- **A question must not ring the alarm.** At first the receiver of a sum judged it at once. The model found a false alarm: a leader sends its sum and is written off, the participant then aborts
  a Prepare which that leader had committed, and the old sum arrives. Now only an answer rings, since the asker's sum was final before the answer was given. `QUESTION_RINGS` plants the fault.
- **A resumed group reused the names of its lost attempts.** The first test with real processes confirmed a new payment after `resume`, and the payee did not get it. The restored group had elected a leader in the same
  term as in its lost future, so the participant knew the attempt and repeated its old vote. The model has no names of attempts, and the first stories happened to use other terms. A resumed group now skips terms.
- **A Prepare from a lost term hid the loss.** Its owner will not answer for a term above its own, so the Prepare pinned the safe time for ever and no sums were compared. The inquiry itself is now the evidence.
- **Every new leader asked its peers at once,** and searched for the silent ones. That added searches to each failover, which `orphaned_prepare.rs` caught. Only the first leader after a start hurries now.

## What is left
- Transfers are taken between a restored group's election and its first comparison. A resend in that time paid twice, until [a check after each restart](bugs/resend-to-a-restored-group.md) was added.
- A Prepare whose owner is down pins its group's safe time, and that group is not compared until the owner is back.
- A loss that shares nothing with another group, or that all groups made at one point of their common history, is not seen.
- A group that begins its sums again forgives all that came before. So its own restore is missed if it is also written off, though it then reconciles.
  So it is too if a group that has skipped terms before is restored, and skips past a lost term before it has compared.
- With 2,000 groups a lap takes 250 s. A restored group is found at once only if it has lost something that it shared with its first 64 peers.
- By argument: if B is written off between A's backup and A's restore, A takes B's new sums as a baseline. Only B stops, and A does not reconcile.

## A write-off that hides a rollback
A is put back while P waits for a write-off, and P keeps transfers whose legs A has lost. P begins its sums again, and A took the difference for P's. `a_write_off_does_not_hide…` tells that story.

| option | verdict |
|---|---|
| P keeps its old sums, and sends them as of its loss | A deposed survivor's tail can commit what A has aborted, below that time. A would stop for an operator after a plain write-off. |
| P sends the newest second in which the two posted together | The same false alarm, and it misses a rollback within a second. |
| A reconciles with P whenever it has restarted since they last agreed | Every power cut with a write-off would make healthy groups read-only. |
| P names the newest attempt that it confirmed with a leg in A | Any later Prepare of P's makes A's log pass that test. |
| **A has P list its transfers from A's restart on, before it takes the new baseline** | Chosen. It is the listing of reconciling, so it needs no new message, and A goes on paying meanwhile. |

A logs its safe time at each restart, since all that old disks can have lost is above that. It also runs the check of a restart at once, for the transfers that it owned itself.
P logs a Commit only once its Begin and every vote are committed. So a tail of P's holds no commit that A lacks, and a finding means that the two really differ. No model has this rule: it rests on that argument, and on `lost_legs.pml` for what a missing posting proves.

**The cost.** One record and 8 bytes for each of the last 64 restarts. After a write-off, P reads its journal from each restarted peer's restart up to their last common transfer, unless they have logged a baseline since.

## The attack
It found one way to stop healthy groups, after the [write-off of a third](half-applied.md#the-attack-groups-that-were-not-written-off), which is mended. These were checked by reading, and gave nothing:

- **Format 24, with checkpoints at different indexes.** The replicas' sums do differ at first. But one that loaded an old checkpoint never compares before it has logged a restart of the sums, which clears them on all, and one with no checkpoint has the true sums.
- **A deposed leader.** Its safe time is below any later restart of the sums, and its record of a lost term can never commit.
- **Late commits and riders.** Each holds its group's safe time below it until its Commit is in the log.
