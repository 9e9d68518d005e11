# The last check of 0.4.0

[verdicts-of-0.4.0](verdicts-of-0.4.0.md) has the verdicts. The first run's build was `3b788ab8`, and [the second's](#the-second-run) `6204461f`. The checker, a model, wrote none of the product.

## The runs
79 jobs were planned, and all gave a verdict: 74 passed at first, and five failed. Two more scenarios, one script and three reruns were added.
They had ten cores of a 32-core AMD EPYC VM, which other work shared. Its load was 70 to 236. All data was in memory, and each job ran once unless this page says otherwise.

| checker | run | size | result |
|---|---|--:|---|
| [The audit](../checkers/audit/README.md) | Tokens, a new authority, `seen`, `clockbound` | 258,811 tries | Passed |
| | Masters that follow chronyd, with a step and kills | 152,129 | Passed |
| | A backup that is killed, and two restores | 62,225 | Passed |
| | The upgrade from 0.3.0 | 111,046 | Passed |
| | Damage, a twin, old and empty disks | 140,395 | Passed |
| | Power cuts and full disks, on ext4 | 110,864 | Passed |
| | A damaged archive | 76,848 | Passed |
| | A write-off that loses transfers | 78,384 | Passed |
| The second audit | Bad clocks, masters and references, in three regions | 341,514 tries | Passed |
| | Moves under random faults | 353,500 | Passed |
| | Healing, on six nodes | 191,175 | Passed |
| | Old and empty disks (added) | 560,768 | Passed |
| | Random faults in three regions (added) | 208,190 | Passed |
| | 18 steps under random faults | 228,383 | Passed |
| | What `status` says | 188,994 | **Failed** |
| | The same again, with another seed | 133,683 | Passed |
| | Waits; a late and a starved node | 154,457; 40,369 | Passed |
| The third checker | Deposed leaders, half-refilled replicas, power cuts and wrong clocks: twice under the references, once under stock chronyd, once under masters that follow it | 172,125 operations | Passed |
| | A write-off whose survivor is a deposed leader, under stock chronyd | 6,612 commits | Passed |
| | The same under the references | 6,534 | **Failed** |
| | That seed twice more, with one rule corrected | 3,422; 2,755 | Passed |
| | A record with one answer struck out | | Caught |
| Scripts | 57 triggers of earlier bugs | | **Three failed** |
| | Deadlines and long answers (added) | | One known silence |

[A disk that is lost beside an undecided drop](bugs/lost-disk-beside-a-drop.md) stopped no group in this run. That fix was undone afterwards.

## What failed
- **Two [stops with a majority up](bugs/stops-with-a-majority-up.md),** as the known issues say.
- **A healthy group's partition of the feed.** The script also killed that group's leader, so this is [what is left](bugs/pages-behind-a-stopped-group.md) of that bug. The other three healthy groups delivered.
- **`status`.** One node was down for 9 s, and the check wants `status` to pass and `--wait whole` to fail meanwhile. The two calls took 30 s together, and so ended long after the node was back. Their answers were not kept.
  Around that time, other calls of `status` and `up` sat in the kernel's `access_remote_vm`, one for over 80 s. `running` in `crates/fleet/src/process.rs` reads the command line of every process of the host, and that waits for each one's lock on its mappings.
  A script shows it: an unrelated process calls `mprotect` in a loop at idle priority, beside four busy loops. `status --wait whole --timeout-s 1` then hung until those were ended after 8 s, as it does in 0.3.0. Without the `mprotect` it took 0.25 s.
  That this caused the failed run is likely, and not proved. The stalls slowed all jobs, so the run was stopped after 45 had ended. The others, and the reruns, ran in PID namespaces of their own.
- **"A whole transfer is called half applied"** was the checker's mistake. A refund had lost its journal entry and both legs, and kept its posting of zero on the original's owner. The checker compared only legs that move money.
  The corrected rule accepts such an answer only if `audit --transfers` names the transfer. One of the two reruns met the case, and it was named.

## The waits
These ran last, on four nodes in one region, at a load of about 80. No wait was over its limit, so none had to be put down to the host. Each is one sample.

| fault | the longest wait, s | the limit |
|---|--:|--:|
| A kill; a pause (the Rust pipeline) | 0.141; 0.155 | 0.25 |
| A link cut both ways; one way; a ring | 0.386; 0.298; 0.408 | 1 |
| A disk that hangs, or takes 400 ms | under 0.1 | 1 |
| A restart beside a dead node | 0.590 | 2 |
| A step of +0.3 s; +2 s | 0.502; 0.527 | 1 |
| A step of −0.3 s; −2 s | 0.796; 2.531 | 1.3; 3 |
| A step of +0.8 s that is undone | 2.127 | 2.3 |

On three nodes, the p99 was 11.7 ms beside a late node and 12.7 ms beside a starved one. The healthy p99 was 19.7 ms, so the host's noise was larger than the effect, and this shows little.

## Checks that are weaker than their promises
- **Long answers.** After one failure, the third checker's rule had been eased: it ignores the wait for the first part, allows 1.5 s, and passes if any one node does. It has no check of deadlines.
  So a script was added that allows 1 s for every gap on every node. Twelve answers of up to 600,000 rows had no gap over 24 ms. Three journals whose node lost both peers had none over 0.503 s, and ended as `UNAVAILABLE`.
  A journal 1.8 s ahead was [silent until then](bugs/silent-long-answers.md). 300 transfers that lay in a paused node's socket past their deadline were refused as `EXPIRED`, and lookups found nothing. 300 beside them with no deadline were confirmed.
- **The p99** is compared with the worse of two healthy runs.
- **The audit's own limit on a sick node's waits** is 2 s longer than the promise. The table above is from the second audit, which allows no slack.
- **`status --wait`** is given 60 to 90 s to find the cluster whole, so a slow recovery passes.
- **The second audit** predates `NOT_PERMITTED` for one item of a batch, and was changed to count that as a denial.
- **A promise about a kind of fault** counts as held if a record with that fault has no wrong answer. A script of an earlier bug shows only that its trigger is harmless now.

The checkers' own report calls nine more promises held than the verdicts do. Some of their clauses were never tried, so they are listed as held in part.

## The second run
A developer ran the same 79 jobs on `6204461f`, with the corrected rule, beside the tests on real processes. It differs from the first build only by the undone fix. The three added checks were not repeated.
75 passed, among them `status` and the feed's partition. The two stops with a majority up failed again, and so did the lost disk beside a drop.
The script in which a replica gets another's file could not set its scene, in two tries.

The seeds on that build were batches of 500 from 344000000, 345000000 and 346000000. One of the earlier ones, 341011664, failed.
